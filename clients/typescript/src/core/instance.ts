/**
 * One instance of the client core. Each client has its own, because a WebAssembly memory never shrinks, and is freed
 * only with its instance.
 */

import { createRequire } from "node:module";

import { Reader } from "./batch.js";
import { WASM } from "./wasm.js";

/** See `crates/client-wasm`. Addresses come as signed numbers. */
interface Exports {
  readonly memory: { readonly buffer: ArrayBuffer };
  reserve(length: number): number;
  exchange(now: number): number;
  events(): number;
}

// TypeScript declares WebAssembly only together with the browser's globals.
declare const WebAssembly: {
  Module: new (bytes: Uint8Array) => object;
  Instance: new (module: object) => { exports: Exports };
};

let compiled: object | undefined;

class WasmCore {
  readonly #exports: Exports;
  #memory = new Uint8Array();
  #reader = new Reader(this.#memory.buffer);

  constructor() {
    compiled ??= new WebAssembly.Module(Buffer.from(WASM, "base64"));
    this.#exports = new WebAssembly.Instance(compiled).exports;
  }

  /** The events last until the next exchange. */
  exchange(now: number, commands: Uint8Array): Reader {
    const address = this.#exports.reserve(commands.length) >>> 0;
    this.#followGrowth();
    this.#memory.set(commands, address);
    const length = this.#exports.exchange(now) >>> 0;
    this.#followGrowth();
    return this.#reader.moveTo(this.#exports.events() >>> 0, length);
  }

  /** Growing the memory empties every view of it. */
  #followGrowth(): void {
    if (this.#memory.length) return;
    this.#memory = new Uint8Array(this.#exports.memory.buffer);
    this.#reader = new Reader(this.#memory.buffer);
  }
}

class NativeCore {
  readonly #core = new (createRequire(import.meta.url)(process.env.OTHER_CORE!).Core)();
  readonly #events = Buffer.allocUnsafeSlow(32 << 20);
  readonly #reader = new Reader(this.#events.buffer);

  exchange(now: number, commands: Uint8Array): Reader {
    return this.#reader.moveTo(0, this.#core.exchange(now, commands, this.#events));
  }
}

export type Core = WasmCore | NativeCore;
export const Core = process.env.OTHER_CORE ? NativeCore : WasmCore;
