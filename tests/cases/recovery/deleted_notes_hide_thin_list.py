"""After only its notes were deleted, `recover` brings an erased key back without its flag."""

# Needs: root.

import os
import runpy

os.environ["ONLY_NOTES_ARE_DELETED"] = "1"
runpy.run_path(os.path.join(os.path.dirname(__file__), "restored_record_forgets_thin_lists.py"))
