/**
 * When to try a relay for one node. docs/protocol.md has the rules, under "Relays".
 *
 * A node that does not answer is usually dead, and then every relayed attempt costs the other nodes
 * handshakes just when they are busy electing. So a node that was reached directly gets no relayed attempt
 * for half a second, and few of them once nothing is waiting for it.
 */

/** 500 ms: the gap between attempts while calls or holds are waiting for the node. */
const URGENT_SWEEPS = 2;
/** Otherwise attempts are made after 1, 2, 4 and 8 s, and then every 8 s. */
const FIRST_IDLE_SWEEPS = [4, 8, 16];
const LONGEST_IDLE_SWEEPS = 32;
/** How many attempts follow each other without a pause, for a node that is not expected to be reached directly. */
const IMMEDIATE_ATTEMPTS = 2;
/**
 * 5 s: after a relay has replaced a silent connection, none replaces another for this long. The silence may
 * come from a large message on a slow link, which would never arrive if it were begun again each time.
 */
const COOLDOWN_SWEEPS = 20;
/** After 2 s, and then every 4 s, a load balancer that has led to no relay is bypassed once. */
const BYPASS_SWEEPS = 16;

export class Fallback {
  /** Counts through the relays. */
  turn = 0;
  /** How many sweeps in a row have found the node without a responsive connection. */
  #absentSweeps = 0;
  #cooldownSweeps = 0;
  /** Whether the node's last connection was made to the node's own address. */
  #wasDirect = true;
  /** If the first direct attempt fails outright, the client may be behind a load balancer. */
  #immediateAttempts = IMMEDIATE_ATTEMPTS;

  /** Returns whether an attempt is due. */
  sweep(isResponsive: boolean, isUrgent: boolean): boolean {
    this.#cooldownSweeps = Math.max(this.#cooldownSweeps - 1, 0);
    const absent = (this.#absentSweeps = isResponsive ? 0 : this.#absentSweeps + 1);
    const gap = isUrgent ? URGENT_SWEEPS : LONGEST_IDLE_SWEEPS;
    return !isResponsive && (absent % gap === 0 || FIRST_IDLE_SWEEPS.includes(absent));
  }

  /** Whether this sweep's attempt should be joined by one that bypasses a load balancer. */
  isBypassDue(): boolean {
    return this.#absentSweeps % BYPASS_SWEEPS === BYPASS_SWEEPS / 2;
  }

  /** Whether a relayed connection may replace one that has fallen silent, and has not been given up yet. */
  mayReplace(): boolean {
    return this.#cooldownSweeps === 0;
  }

  handleWelcome(hasReplacedSilent: boolean): void {
    this.#absentSweeps = this.#immediateAttempts = 0;
    if (hasReplacedSilent) this.#cooldownSweeps = COOLDOWN_SWEEPS;
  }

  /** A connection that the node had welcomed has ended. */
  handleLoss(wasDirect: boolean): void {
    this.#wasDirect = wasDirect;
    this.hurryIfIndirect();
  }

  /** Allows immediate attempts if the node's last connection was not direct, and returns whether it has. */
  hurryIfIndirect(): boolean {
    if (!this.#wasDirect) this.#immediateAttempts = IMMEDIATE_ATTEMPTS;
    return !this.#wasDirect;
  }

  /** Whether an attempt may be made now, without waiting for a sweep. */
  takeImmediateAttempt(): boolean {
    if (this.#immediateAttempts === 0) return false;
    this.#immediateAttempts--;
    return true;
  }
}
