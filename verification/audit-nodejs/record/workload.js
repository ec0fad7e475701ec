/** @import { History, Request, Site } from "../history.js" */
/** @import { Random } from "../random.js" */
/** @import { HttpClient } from "./http-client.js" */
/** @import { SdkClient } from "./sdk-client.js" */
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { LOCKED_CAS } from "../history.js";
import { readVerdict } from "./queries.js";

const KEY_COUNTS = { locked: 6, hot: 24, cold: 3_000 };
const THINK_TIME_MILLIS = 30;
const MAX_LOCK_SECONDS = 6;
const VALUE_BYTES = 96;

/** @type {Request["kind"][]} */
const REQUEST_MIX = ["put", "put", "put", "put", "insert", "delete", "attribute", "import", "get", "get", "metadata"];

/** One site's closed-loop clients. Each request goes through the SDK or HTTP at random. */
export class Workload {
  #isRunning = true;

  /** @param {{site: Site, http: HttpClient, sdk: SdkClient, history: History, keyPrefix: string, random: Random}} context */
  constructor(context) {
    this.context = context;
    this.completion = Promise.all([
      ...this.#startWorkers(4, () => this.#sendRandomRequest(this.#pickKey("hot"))),
      ...this.#startWorkers(3, () => this.#sendRandomRequest(this.#pickKey("cold"))),
      ...this.#startWorkers(8, () => this.#sendRandomRequest(this.#pickKey("locked"))),
      ...this.#startWorkers(1, () => this.#recordRequest({ kind: "metadata", key: this.#pickKey("locked") })),
      ...this.#startWorkers(2, () => this.#compareAndSwap(this.#pickKey("hot"))),
      ...this.#startWorkers(3, () => this.#holdLock(this.#pickKey("locked"))),
      ...this.#startWorkers(2, () => this.#writeAndReadVerdict(this.#pickKey("hot"))),
      ...this.#startWorkers(1, () => this.#writeAndReadVerdict(this.#pickKey("locked"))),
    ]);
  }

  /** Waits for the requests in flight, and closes the SDK's connections. */
  async close() {
    this.#isRunning = false;
    await this.completion;
    await this.context.sdk.close();
  }

  /**
   * @param {number} workerCount
   * @param {() => Promise<unknown>} runStep
   */
  #startWorkers(workerCount, runStep) {
    return Array.from({ length: workerCount }, async () => {
      while (this.#isRunning) {
        await runStep();
        await sleep(THINK_TIME_MILLIS);
      }
    });
  }

  /** @param {keyof KEY_COUNTS} keyClass */
  #pickKey(keyClass) {
    return `${this.context.keyPrefix}${keyClass}-${this.context.random.nextInteger(KEY_COUNTS[keyClass])}`;
  }

  /** @param {Request} request Gets a random value and flags if its kind needs them. */
  async #recordRequest(request) {
    const { site, http, sdk, history, random } = this.context;
    if (["put", "insert", "attribute", "import"].includes(request.kind)) {
      request.value = randomBytes(VALUE_BYTES).toString("base64url");
    }
    if (["put", "insert"].includes(request.kind)) {
      request.flags = random.nextInteger(2 ** 32);
    }
    const client = random.pickItem([http, sdk]);
    const start = performance.now();
    const response = await client.executeRequest(request);
    history.operations.push({ site, client: client.name, ...request, ...response, start, end: performance.now() });
    return response;
  }

  /** @param {string} key */
  #sendRandomRequest(key) {
    return this.#recordRequest({ kind: this.context.random.pickItem(REQUEST_MIX), key });
  }

  /** @param {string} key */
  async #compareAndSwap(key) {
    const { cas } = await this.#recordRequest({ kind: "get", key });
    if (cas && cas !== LOCKED_CAS) {
      const kind = this.context.random.pickItem(/** @type {const} */ (["put", "put", "delete", "import"]));
      await this.#recordRequest({ kind, key, expectedCas: cas });
    }
  }

  /**
   * Some holders outlast their lock, and then send an expired token.
   * @param {string} key
   */
  async #holdLock(key) {
    const { random } = this.context;
    const ttlSeconds = 1 + random.nextInteger(MAX_LOCK_SECONDS);
    const { token } = await this.#recordRequest({ kind: "lock", key, ttlSeconds });
    if (token) {
      await sleep(random.nextInteger((ttlSeconds + 2) * 1_000));
      const kind = random.pickItem(/** @type {const} */ (["put", "put", "delete", "unlock"]));
      await this.#recordRequest({ kind, key, token });
    }
  }

  /** @param {string} key */
  async #writeAndReadVerdict(key) {
    const { version } = await this.#recordRequest({ kind: "put", key });
    if (version) {
      const answer = await readVerdict(this.context.http, key, version).catch(() => "unavailable");
      this.context.history.verdicts.push({ key, version, answer, isFinal: false });
    }
  }
}
