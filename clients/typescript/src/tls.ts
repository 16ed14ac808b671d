/** Whom a client takes for a node. */

import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { isIP } from "node:net";
import {
  type ConnectionOptions,
  type SecureContext,
  checkServerIdentity,
  createSecureContext,
} from "node:tls";

import { Refused } from "./errors.js";

export interface TlsOptions {
  /**
   * The file of the authorities to trust, whose changes new connections follow. `true` or `"system"` trusts those
   * that Node does, and `false` connects without TLS. Default `$RUNNEL_TLS_CA`, or else no TLS.
   */
  tls?: string | boolean | SecureContext | undefined;
  /** The name to expect in nodes' certificates. Default `$RUNNEL_TLS_NAME`, or else the host that is dialled. */
  tlsName?: string | undefined;
}

const UNTRUSTED = /^(UNABLE_TO_VERIFY_LEAF_SIGNATURE|UNABLE_TO_GET_ISSUER_CERT|SELF_SIGNED_CERT_IN_CHAIN)/;

/** Follows the authority's file. One that can't be read leaves the last sound one in use. */
export class Tls {
  readonly #file: string | undefined;
  #text: string | undefined;
  #context!: SecureContext;

  private constructor(
    trusted: string | true | SecureContext,
    private readonly name: string | undefined,
  ) {
    if (typeof trusted === "object") this.#context = trusted;
    else if (trusted === true || trusted === "system") this.#context = createSecureContext();
    else {
      try {
        this.#read((this.#file = trusted));
      } catch (error) {
        throw new Refused("BAD_REQUEST", `${trusted} is no authority's file: ${(error as Error).message}`);
      }
    }
  }

  static of({ tls, tlsName }: TlsOptions): Tls | undefined {
    // An unset variable must not turn TLS off, for the access token would then travel in the clear.
    if (tls === "")
      throw new Refused("BAD_REQUEST", "`tls` is empty; name an authority's file, or give false for no TLS");
    const name = tlsName || process.env.RUNNEL_TLS_NAME || undefined;
    const trusted = tls || process.env.RUNNEL_TLS_CA;
    return tls !== false && (trusted || name) ? new Tls(trusted || true, name) : undefined;
  }

  towards(host: string): ConnectionOptions {
    try {
      if (this.#file) this.#read(this.#file);
    } catch {
      // It may be half written.
    }
    const name = this.name ?? host;
    return {
      secureContext: this.#context,
      // Said outright, so that the environment can't turn the check off.
      rejectUnauthorized: true,
      checkServerIdentity: (_, certificate) => checkServerIdentity(name, certificate),
      ...(isIP(name) ? {} : { servername: name }),
    };
  }

  #read(file: string): void {
    const text = readFileSync(file, "utf8");
    if (text === this.#text) return;
    // Node passes over what it can't parse, and given nothing it trusts its own roots.
    const certificates = text.split(/(?=-----BEGIN )/).filter((part) => part.startsWith("-----BEGIN "));
    if (!certificates.length) throw new Error("it holds no PEM certificate");
    const ca = certificates.map((pem) => new X509Certificate(pem).toString());
    // The file may hold a company's issuing authority without its root, as it may for the nodes.
    this.#context = createSecureContext({ ca, minVersion: "TLSv1.3", allowPartialTrustChain: true });
    this.#text = text;
  }
}

/** What went wrong with a socket. The error that stands for several addresses has only a code. */
export function explain({ code = "", message }: NodeJS.ErrnoException): string {
  if (UNTRUSTED.test(code)) {
    return "the node's certificate is from an authority that is not trusted here; check `tls`";
  }
  if (/wrong version number|record layer failure/.test(message)) {
    return "the node does not speak TLS; start it with --tls, or connect without";
  }
  return message || code;
}
