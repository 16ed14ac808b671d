/** Turns, as `runnel-client/turns`. Start with `Turns.open`. A page imports `runnel-client/browser` instead. */

export { Fail, type Handler, Postpone, type Turn } from "./attempt.js";
export {
  type Part,
  type Status,
  type TurnEvent,
  type TurnPage,
  type TurnState,
  applyEvent,
} from "./browser.js";
export type { ConsumeOptions, Ended, FeedEvent, Removed, Sink } from "./feed.js";
export { type FetchHandlerOptions, eventResponse, fetchHandler } from "./http.js";
export type { ExportOptions, ImportOptions, Imported, Lines } from "./transfer.js";
export { Busy, NotWaiting, Turns } from "./turns.js";
export type {
  Listed,
  ReadTurnsOptions,
  SendTurnOptions,
  ServeOptions,
  TurnsOptions,
  WhenBusy,
} from "./turns.js";
