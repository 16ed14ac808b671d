"""One subject's small messages fill links of 100 Mbit/s. Another's five prompts of 400 KB a second must still be taken."""

import os
import runpy

os.environ["PROMPT"] = "400000"
runpy.run_path(
    os.path.join(os.path.dirname(__file__), "small_sends_on_a_narrow_link_shut_out_large_ones.py"),
    run_name=__name__,
)
