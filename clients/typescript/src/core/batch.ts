/** Writes and reads the fields of records. `crates/client-bridge/src/layout.rs` gives the layout. */

import { NOTHING } from "../limits.js";
import { textFrom } from "../values.js";

const FIRST_BYTES = 4 << 10;
/** A buffer that has grown beyond this is given back once its batch has gone. */
const SPARE_BYTES = 2 << 20;
/** Up to this length, a loop copies ASCII faster than a call of Node's encoder does. */
const SHORT_TEXT = 64;
const HIGH = 2 ** 32;

function viewOf(bytes: Uint8Array): DataView {
  return new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
}

export class Writer {
  length = 0;
  #bytes = Buffer.allocUnsafeSlow(FIRST_BYTES);
  #view = viewOf(this.#bytes);
  /** Where the present record starts. */
  #record = 0;

  /** Empties the writer. The result lasts until the next record is written. */
  finish(): Uint8Array {
    const batch = new Uint8Array(this.#bytes.buffer, 0, this.length);
    this.length = 0;
    if (this.#bytes.length > SPARE_BYTES) this.#resize(FIRST_BYTES);
    return batch;
  }

  protected begin(tag: number, size: number): void {
    this.#reserve(size);
    this.#record = this.length;
    this.#bytes[this.length] = tag;
    this.length += size;
  }

  protected putBool(offset: number, value: boolean): void {
    this.#bytes[this.#record + offset] = value ? 1 : 0;
  }

  protected putU32(offset: number, value: number): void {
    this.#view.setUint32(this.#record + offset, value, true);
  }

  protected putU64(offset: number, value: number): void {
    this.putU32(offset, value);
    this.putU32(offset + 4, value / HIGH);
  }

  protected putF64(offset: number, value: number): void {
    this.#view.setFloat64(this.#record + offset, value, true);
  }

  protected putBytes(offset: number, value: Uint8Array | string): void {
    if (typeof value === "string") return this.putText(offset, value);
    this.putU32(offset, value.length);
    if (!value.length) return;
    this.#reserve(value.length);
    this.#bytes.set(value, this.length);
    this.length += value.length;
  }

  protected putText(offset: number, text: string): void {
    this.#reserve(3 * text.length);
    const bytes = this.#bytes;
    let count = 0;
    if (text.length <= SHORT_TEXT) {
      for (; count < text.length && text.charCodeAt(count) < 0x80; count++)
        bytes[this.length + count] = text.charCodeAt(count);
    }
    if (count < text.length) count = bytes.write(text, this.length);
    this.putU32(offset, count);
    this.length += count;
  }

  #reserve(count: number): void {
    if (this.length + count > this.#bytes.length) this.#resize(Math.ceil(1.5 * (this.length + count)));
  }

  #resize(size: number): void {
    const bytes = Buffer.allocUnsafeSlow(size);
    this.#bytes.copy(bytes, 0, 0, this.length);
    this.#bytes = bytes;
    this.#view = viewOf(bytes);
  }
}

export class Reader {
  readonly #view: DataView;
  /** Where the present record starts, where its next tail or the next record does, and where the batch ends. */
  #record = 0;
  #next = 0;
  #end = 0;

  constructor(readonly memory: ArrayBufferLike) {
    this.#view = new DataView(memory);
  }

  moveTo(start: number, length: number): this {
    this.#next = start;
    this.#end = start + length;
    return this;
  }

  hasMore(): boolean {
    return this.#next < this.#end;
  }

  tag(): number {
    return this.#view.getUint8(this.#next);
  }

  begin(size: number): void {
    this.#record = this.#next;
    this.#next += size;
  }

  getU32(offset: number): number {
    return this.#view.getUint32(this.#record + offset, true);
  }

  getU64(offset: number): number {
    const high = this.getU32(offset + 4);
    // Without the multiplication, V8 keeps a small number as an integer.
    return high ? high * HIGH + this.getU32(offset) : this.getU32(offset);
  }

  getF64(offset: number): number {
    return this.#view.getFloat64(this.#record + offset, true);
  }

  getBytes(offset: number): Uint8Array {
    const length = this.getU32(offset);
    this.#next += length;
    return length ? new Uint8Array(this.memory, this.#next - length, length) : NOTHING;
  }

  getText(offset: number): string {
    return textFrom(this.getBytes(offset));
  }
}
