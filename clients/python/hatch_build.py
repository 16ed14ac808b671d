"""Builds the client core for a wheel, and tags the wheel with the platform that the core needs."""

from pathlib import Path
from runpy import run_path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Core(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        module = run_path(str(Path(self.root, "build_core.py")))["build"]()
        platform_tag = run_path(str(Path(self.root, "../../deploy/packaging/server/hatch_build.py")))[
            "platform_tag"
        ]
        build_data["artifacts"].append(f"/src/runnel/{module.name}")
        build_data["pure_python"] = False
        build_data["tag"] = f"cp310-abi3-{platform_tag(module)}"
