"""The steps of one rank: a model that ends unsaved, and a summary. Each takes `open`'s arguments."""

MODEL = """
import holdfast, os
store = holdfast.open({})
store.put("result", b"acknowledged")
os._exit(0)
"""
SUMMARY = "import holdfast; holdfast.open({}).close(); print('SUMMED UP')"
STEPS = """
import subprocess, sys
for step in {!r}: subprocess.check_call([sys.executable, "-Bc", step])
"""
