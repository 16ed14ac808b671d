/** The certified OpenID provider `oidc-provider`, over HTTPS. It issues JWT access tokens for client credentials. */

import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request } from "node:https";
import { join } from "node:path";
import { text } from "node:stream/consumers";

import OpenId from "oidc-provider";

const SCOPES = "chat:own chat:watch email";
const SECRET = "only-for-this-test";
/** @type {Record<string, string[]>} Each subject's groups. */
const GROUPS = { ops: ["staff", "platform"], ada: ["staff"], "ada/x": ["staff"], guest: [] };

/**
 * @param {string} kid
 * @param {"rsa" | "ec"} kind
 * @returns {import("node:crypto").JsonWebKey}
 */
export function newKey(kid, kind) {
  const { privateKey } = generateKeyPairSync(kind, { modulusLength: 2048, namedCurve: "P-256" });
  return {
    ...privateKey.export({ format: "jwk" }),
    kid,
    use: "sig",
    alg: kind === "rsa" ? "RS256" : "ES256",
  };
}

/**
 * @param {string} url
 * @param {import("node:https").RequestOptions} options
 * @param {string} [body]
 * @returns {Promise<{ status: number, body: string }>}
 */
export async function ask(url, options, body) {
  const [answer] = await once(request(url, { ...options, agent: false }).end(body), "response");
  return { status: answer.statusCode, body: await text(answer) };
}

export class Provider {
  /** How often its keys have been asked for. */
  fetches = 0;
  #server;
  #answer;
  #ca;

  /**
   * @param {string} address
   * @param {string} certificates A node's folder from `runnel certs`.
   */
  constructor(address, certificates) {
    this.issuer = `https://${address}`;
    const [cert, key, ca] = ["node.pem", "node.key", "ca.pem"].map((it) =>
      readFileSync(join(certificates, it)),
    );
    this.#ca = ca;
    this.#server = createServer({ cert, key }, (asked, answer) => {
      this.fetches += Number(asked.url === "/jwks");
      this.#answer(asked, answer);
    });
  }

  /** @param {import("node:crypto").JsonWebKey[]} keys It publishes all, and signs with the first. */
  setKeys(keys, issuer = this.issuer) {
    const [{ kid, alg }] = keys;
    const client = (/** @type {string} */ name) => ({
      client_id: name,
      client_secret: SECRET,
      token_endpoint_auth_method: "client_secret_post",
      id_token_signed_response_alg: alg,
      grant_types: ["client_credentials"],
      redirect_uris: [],
      response_types: [],
    });
    const getResourceServerInfo = (_, /** @type {string} */ resource) => ({
      scope: SCOPES,
      audience: resource.replace("urn:", ""),
      accessTokenFormat: "jwt",
      jwt: { sign: { alg, kid } },
    });
    this.#answer = new OpenId(issuer, {
      jwks: { keys },
      clients: Object.keys(GROUPS).map(client),
      cookies: { keys: [SECRET] },
      ttl: { ClientCredentials: 3600 },
      features: {
        devInteractions: { enabled: false },
        clientCredentials: { enabled: true },
        resourceIndicators: { enabled: true, getResourceServerInfo },
      },
      // Every token also claims all rights for itself, which roles must not heed.
      extraTokenClaims: (_, token) => ({
        realm_access: { roles: GROUPS[token.clientId] },
        runnel: [{ action: "admin", topic: "*", prefix: "" }],
      }),
    }).callback();
  }

  async start() {
    await once(this.#server.listen(Number(new URL(this.issuer).port), "127.0.0.1"), "listening");
  }

  async stop() {
    this.#server.closeAllConnections();
    if (this.#server.listening) await once(this.#server.close(), "close");
  }

  /** @returns {Promise<{ issuer: string, jwks_uri: string }>} */
  async configuration() {
    return JSON.parse((await ask(`${this.issuer}/.well-known/openid-configuration`, { ca: this.#ca })).body);
  }

  /**
   * @param {string} subject
   * @returns {Promise<string>}
   */
  async token(subject, scope = "email", audience = "runnel") {
    const form = new URLSearchParams({
      grant_type: "client_credentials",
      client_id: subject,
      client_secret: SECRET,
      resource: `urn:${audience}`,
      scope,
    });
    const headers = { "content-type": "application/x-www-form-urlencoded" };
    const answer = await ask(`${this.issuer}/token`, { method: "POST", headers, ca: this.#ca }, `${form}`);
    if (answer.status !== 200) throw new Error(answer.body);
    return JSON.parse(answer.body).access_token;
  }
}
