"""The client core, which `build_core.py` compiles from `crates/client-python`."""

class Core:
    def exchange(self, now: float, commands: bytes) -> bytes: ...
