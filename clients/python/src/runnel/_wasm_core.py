"""The client core as WebAssembly, to compare with the extension module."""

import os

import wasmtime


class Core:
    def __init__(self) -> None:
        self._store = store = wasmtime.Store()
        module = wasmtime.Module.from_file(store.engine, os.environ["OTHER_CORE"])
        exports = wasmtime.Instance(store, module, []).exports(store)
        self._exports = [exports[name] for name in ("memory", "reserve", "exchange", "events")]

    def exchange(self, now: float, commands: bytes) -> bytes:
        store, (memory, reserve, exchange, events) = self._store, self._exports
        address = reserve(store, len(commands))
        if commands:
            memory.write(store, commands, address)
        length = exchange(store, now)
        address = events(store)
        return bytes(memory.read(store, address, address + length))
