/** Turns, as `runnel-client/turns`. Start with `Turns.open`. A page imports `runnel-client/browser` instead. */

export { type Status, type TurnEvent, type TurnState, applyEvent } from "./browser.js";
export { type FetchHandlerOptions, eventResponse, fetchHandler } from "./http.js";
export { Busy, Turns } from "./turns.js";
export type { SendTurnOptions, ServeOptions, TurnsOptions, WhenBusy } from "./turns.js";
export { type Handler, Postpone, type Turn } from "./worker.js";
