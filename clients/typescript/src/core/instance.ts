/**
 * One instance of the client core. Each client has its own, because a WebAssembly memory never shrinks, and is freed
 * only with its instance.
 */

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

export class Core {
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
