/** Frames, for the scripted nodes: a 4-byte big-endian length, then that many bytes. */

const MAX_FRAME_BYTES = 4 << 20;
export const PREAMBLE = Buffer.from("RUNNELC\x02");
const LENGTH_BYTES = 4;

export function framed(payload: Uint8Array): Buffer {
  const frame = Buffer.allocUnsafe(LENGTH_BYTES + payload.length);
  frame.writeUInt32BE(payload.length);
  frame.set(payload, LENGTH_BYTES);
  return frame;
}

/** Finds the frames in a stream. It keeps at most one, and joins its pieces only when all have come. */
export class Splitter {
  #pieces: Buffer[] = [];
  #have = 0;
  #need = LENGTH_BYTES;

  /** Returns the payloads that are now complete. Throws if a length is beyond the limit. */
  push(piece: Buffer): Buffer[] {
    this.#pieces.push(piece);
    this.#have += piece.length;
    if (this.#have < this.#need) return [];
    let bytes = this.#pieces.length === 1 ? piece : Buffer.concat(this.#pieces);
    const payloads = [];
    for (;;) {
      this.#need = LENGTH_BYTES + (bytes.length < LENGTH_BYTES ? 0 : bytes.readUInt32BE());
      if (this.#need > LENGTH_BYTES + MAX_FRAME_BYTES) throw new RangeError("the frame is too long");
      if (bytes.length < this.#need) break;
      payloads.push(bytes.subarray(LENGTH_BYTES, this.#need));
      bytes = bytes.subarray(this.#need);
    }
    this.#pieces = bytes.length ? [bytes] : [];
    this.#have = bytes.length;
    return payloads;
  }
}
