"""Follows the output, erases old cycles, and writes NetCDF: export.py REGIONS CYCLES FILE."""

import sys

import numpy
import xarray

import holdfast

ROWS, COLUMNS = 96, 128

regions, cycles = map(int, sys.argv[1:3])

with holdfast.attach() as store:
    output = store.zarr("out")
    if "ready" not in store:
        blank = numpy.broadcast_to(numpy.nan, (cycles, ROWS, COLUMNS))
        layout = xarray.Dataset({"depth": (("cycle", "y", "x"), blank, {"units": "m"})})
        # Each analyst writes chunks of its own.
        chunks = {"depth": {"chunks": (1, ROWS // regions, COLUMNS)}}
        layout.to_zarr(output, mode="w", encoding=chunks, consolidated=False)
        store.put("ready", b"")

    seen = set()  # A restarted analyst may report a cycle again.
    for _, record in store.log("done").follow():
        cycle, region = map(int, record.split())
        seen.add((cycle, region))
        if all((cycle, other) in seen for other in range(regions)):
            # Every member and analyst has saved the cycle before this one, so none needs its keys.
            store.erase_prefix(f"cycle/{cycle - 1}/").wait()
            print(f"cycle {cycle} is analysed", flush=True)
            if cycle == cycles:
                break

    xarray.open_zarr(output, consolidated=False).to_netcdf(sys.argv[3])
