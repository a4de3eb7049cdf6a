"""Corrects one band of rows in every member: analyst.py REGION REGIONS MEMBERS CYCLES."""

import sys

import numpy
import xarray

import holdfast

ROWS = 96
OBSERVATION_VARIANCE = 0.05

region, regions, members, cycles = map(int, sys.argv[1:])
if ROWS % regions:
    sys.exit(f"the number of regions must divide {ROWS}")
band = slice(region * ROWS // regions, (region + 1) * ROWS // regions)

with holdfast.attach() as store:
    saved, log, output = (
        store.checkpoints(f"analyst/{region}"),
        store.log("done"),
        store.zarr("out"),
    )
    store.wait("ready", timeout=None)
    for cycle in range((saved.resume_alone() or 0) + 1, cycles + 1):
        keys = [f"cycle/{cycle}/forecast/{member}" for member in range(members)]
        for key in keys:
            store.wait_version(key, timeout=None)
        forecast = numpy.stack([numpy.asarray(store.get_array(key, band)) for key in keys], axis=-1)

        # A square-root Kalman filter in each cell, against a made-up observation.
        observed = 2 + cycle % 4 / 4
        mean, variance = forecast.mean(-1, keepdims=True), forecast.var(-1, keepdims=True)
        gain = variance / (variance + OBSERVATION_VARIANCE)
        analysis = mean + gain * (observed - mean) + numpy.sqrt(1 - gain) * (forecast - mean)

        store.put_array(f"cycle/{cycle}/analysis/{region}", analysis)
        result = xarray.Dataset({"depth": (("cycle", "y", "x"), analysis.mean(-1)[None])})
        result.to_zarr(
            output, region={"cycle": slice(cycle - 1, cycle), "y": band}, consolidated=False
        )
        log.append(b"%d %d" % (cycle, region))
        saved.put(cycle, 0, [cycle])
