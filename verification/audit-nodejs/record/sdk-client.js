/** @import { Request, Response } from "../history.js" */
/** @import { Endpoint } from "../cluster/cluster.js" */
import * as couchbase from "couchbase";
import { ATTRIBUTE_NAMES, formatVersion, padDecimal } from "../history.js";

const KV_TIMEOUT_MILLIS = 45_000;

/** @type {couchbase.Transcoder} */
const RAW_TRANSCODER = {
  encode: ({ value, flags }) => [Buffer.from(value), flags ?? 0],
  decode: (bytes, flags) => ({ body: bytes.toString(), flags }),
};

/** @type {Record<string, Response["outcome"]>} Any other error is ambiguous. */
const OUTCOMES_BY_ERROR = {
  DocumentNotFoundError: "not_found",
  DocumentExistsError: "conflict",
  CasMismatchError: "conflict",
  DocumentNotLockedError: "conflict",
  DocumentLockedError: "locked",
  AuthenticationFailureError: "refused",
  InvalidArgumentError: "refused",
  ValueTooLargeError: "refused",
};

/** The official Couchbase SDK, connected to one site. */
export class SdkClient {
  name = "sdk";

  /** @param {couchbase.Cluster} connection */
  constructor(connection) {
    this.connection = connection;
    this.collection = connection.bucket("shipments").defaultCollection();
  }

  /** @param {Endpoint} endpoint */
  static async connect({ nodes, username, password, caFile }) {
    const seeds = nodes.map((node) => node.kv_address).join(",");
    const connection = await couchbase.connect(`${caFile ? "couchbases" : "couchbase"}://${seeds}`, {
      username,
      password,
      transcoder: RAW_TRANSCODER,
      timeouts: { kvTimeout: KV_TIMEOUT_MILLIS },
      security: caFile ? { trustStorePath: caFile } : {},
    });
    return new SdkClient(connection);
  }

  close() {
    return this.connection.close();
  }

  /**
   * @param {Request} request
   * @returns {Promise<Response>}
   */
  executeRequest(request) {
    return this.#callSdk(request).then(
      ({ cas, ...fields }) => ({ outcome: "ok", ...fields, ...(cas && { cas: padDecimal(cas) }) }),
      (error) => ({ outcome: OUTCOMES_BY_ERROR[error.name] ?? "ambiguous", error: String(error) }),
    );
  }

  /**
   * @param {Request} request
   * @returns {Promise<{cas?: couchbase.Cas, version?: string, body?: string, flags?: number, token?: string}>}
   */
  async #callSdk({ kind, key, value, flags, expectedCas, token, ttlSeconds }) {
    const { collection } = this;
    const content = { value, flags };
    const cas = token ?? expectedCas;
    switch (kind) {
      case "get": {
        const result = await collection.get(key);
        return { cas: result.cas, ...result.content };
      }
      case "metadata": {
        const result = await collection.lookupIn(key, [couchbase.LookupInSpec.get("_vv", { xattr: true })]);
        return { cas: result.cas, version: formatVersion(result.content[0].value.version) };
      }
      case "put":
        return { cas: (await (cas ? collection.replace(key, content, { cas }) : collection.upsert(key, content))).cas };
      case "insert":
        return { cas: (await collection.insert(key, content)).cas };
      case "delete":
        return { cas: (await collection.remove(key, { cas })).cas };
      case "attribute":
      case "import": {
        const change = couchbase.MutateInSpec.upsert(ATTRIBUTE_NAMES[kind], value, { xattr: true });
        return { cas: (await collection.mutateIn(key, [change], { cas })).cas };
      }
      case "lock": {
        const result = await collection.getAndLock(key, Number(ttlSeconds));
        return { token: String(result.cas), ...result.content };
      }
      case "unlock":
        await collection.unlock(key, String(token));
        return {};
    }
  }
}
