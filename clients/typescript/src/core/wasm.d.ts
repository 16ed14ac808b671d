/**
 * The client core's WebAssembly module, in Base64. `tools/build.js` writes it as a JavaScript module, because a
 * bundler would leave a `.wasm` file behind.
 */
export const WASM: string;
