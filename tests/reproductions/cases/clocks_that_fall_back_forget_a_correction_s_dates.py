"""Slow clocks have been set right. They show their old time again for 2 s, and reads since a time leave out later messages."""

import os
import runpy
from pathlib import Path

os.environ["BACK"] = os.environ["SLOW"] = "5"
runpy.run_path(str(Path(__file__).with_name("a_short_leap_back_forgets_a_correction_s_dates.py")))
