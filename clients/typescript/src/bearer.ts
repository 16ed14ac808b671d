/**
 * The client's access token: when to ask for the next, and when to stop hoping.
 *
 * A provider is asked when half of a token's time is left, by the nodes' word and not by the client's clock,
 * and after a refusal. A refusal is final only if it is of the best token that there is, and the other
 * nodes have had time to accept it.
 */

import { readFile } from "node:fs/promises";

/** A provider that takes longer has failed, and is asked again. */
const PATIENCE_MS = 10_000;
/** A provider whose tokens are refused is asked no more often than this. */
const REFUSED_PAUSE_MS = 1_000;
/**
 * 1.5 s: how long the client goes on trying before it believes that its token is bad. One node may have a
 * wrong clock or old keys, and a load balancer may pick that node several times.
 */
const DOUBT_SWEEPS = 6;
/** 3 s: the same while another attempt is under way, which has that long to be welcomed. */
const LONGEST_DOUBT_SWEEPS = 12;

export type TokenSource = string | (() => string | Promise<string>);

export interface TokenOptions {
  /**
   * The access token, or a function that gives one: at the start, when half of a token's time is left, and
   * after a refusal. Default the file `$RUNNEL_TOKEN_FILE`, or else `$RUNNEL_TOKEN`.
   */
  token?: TokenSource | undefined;
}

export function sourceOf({ token }: TokenOptions): TokenSource {
  const file = process.env.RUNNEL_TOKEN_FILE;
  const read = async (file: string) => new TextDecoder("utf-8", { fatal: true }).decode(await readFile(file));
  const source = token ?? (file ? () => read(file) : (process.env.RUNNEL_TOKEN ?? ""));
  return typeof source === "string" ? source.trim() : source;
}

export function provide(source: TokenSource): Promise<string> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => reject(new Error("it did not answer")), PATIENCE_MS).unref();
    Promise.resolve()
      .then(() => (typeof source === "string" ? source : source()))
      .then((token) => resolve(token.trim()))
      .catch(reject)
      .finally(() => clearTimeout(timer));
  });
}

export class Bearer {
  /** Why the provider gave no token when it was last asked. */
  failure = "";
  readonly #source: TokenSource;
  readonly #onAnswer: () => void;
  #token: string | undefined;
  #isAsking = false;
  #askAt = -Infinity;
  #expiresAt = -Infinity;
  #standing: "accepted" | "refused" | "last chance" = "accepted";
  /** The sweeps since a refusal first left the client without a connection, until it is welcomed. */
  #doubtSweeps: number | undefined;

  constructor(source: TokenSource, onAnswer: () => void) {
    this.#source = source;
    this.#onAnswer = onAnswer;
    if (typeof source === "string") this.#token = source;
  }

  /** Nothing until the provider has first answered. */
  get token(): string | undefined {
    return this.#token;
  }

  askIfDue(): void {
    if (typeof this.#source !== "string" && !this.#isAsking && this.#askAt <= performance.now()) {
      void this.#ask();
    }
  }

  welcomed(expiresIn: bigint): void {
    this.#standing = "accepted";
    this.#doubtSweeps = undefined;
    // A connection that comes and goes must not put the renewal off.
    this.#askAt = Math.min(this.#askAt, this.#expires(expiresIn));
  }

  renewed(expiresIn: bigint): void {
    this.#askAt = this.#expires(expiresIn);
  }

  /** Says whether there is no better token to hope for. */
  refused(): boolean {
    if (this.#standing === "accepted") [this.#standing, this.#askAt] = ["refused", -Infinity];
    return this.#standing === "last chance" || typeof this.#source === "string";
  }

  /** A refusal has left the client without a connection. Says whether the other nodes have had time. */
  shutOut(isTrying: boolean): boolean {
    return (this.#doubtSweeps ??= 0) >= (isTrying ? LONGEST_DOUBT_SWEEPS : DOUBT_SWEEPS);
  }

  sweep(): void {
    if (this.#doubtSweeps !== undefined) this.#doubtSweeps++;
    this.askIfDue();
  }

  #expires(expiresIn: bigint): number {
    if (expiresIn) this.#expiresAt = performance.now() + Number(expiresIn);
    return this.#halfway();
  }

  #halfway(): number {
    const now = performance.now();
    return now < this.#expiresAt ? (now + this.#expiresAt) / 2 : Infinity;
  }

  async #ask(): Promise<void> {
    this.#isAsking = true;
    try {
      [this.#token, this.failure] = [await provide(this.#source), ""];
    } catch (error) {
      [this.#token, this.failure] = [this.#token ?? "", String(error)];
    }
    this.#isAsking = false;
    this.#askAt = this.#halfway();
    if (this.#standing !== "accepted") {
      [this.#standing, this.#askAt] = ["last chance", performance.now() + REFUSED_PAUSE_MS];
    }
    this.#onAnswer();
  }
}
