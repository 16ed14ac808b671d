"""Tags the wheel with the platform that its program needs, so that pip refuses it on any other."""

import platform
import re
import sysconfig
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class PlatformTag(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-{platform_tag(Path(self.root, 'bin/runnel'))}"


def platform_tag(program: Path) -> str:
    if platform.system() == "Darwin":
        # This is the oldest macOS that Rust supports on both processors.
        return f"macosx_11_0_{platform.machine()}"
    if platform.system() != "Linux":
        return re.sub(r"\W", "_", sysconfig.get_platform())
    # The program names the version of each symbol that it takes from glibc, and needs the newest of them.
    minors = [int(minor) for minor in re.findall(rb"\0GLIBC_2\.(\d+)", program.read_bytes())]
    return f"manylinux_2_{max(minors)}_{platform.machine()}" if minors else f"linux_{platform.machine()}"
