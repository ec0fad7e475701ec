// Probes each documented limit at its value and just beyond it, through both clients.
/** @import { Request } from "../history.js" */
/** @import { Recorder } from "../record/recorder.js" */
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { SITES } from "../history.js";
import { HttpClient } from "../record/http-client.js";
import { SdkClient } from "../record/sdk-client.js";
import { STEP_MILLIS } from "./faults.js";

const MAX_BODY_BYTES = 20 * 2 ** 20;
const MAX_HEARTBEAT_BYTES_PER_SECOND = 10_000;

/** @param {Recorder} recorder */
export async function probeLimits(recorder) {
  await Promise.all(SITES.map((site) => recorder.stopWorkload(site)));
  await probeIdleLink(recorder);
  const endpoint = recorder.cluster.getEndpoint("east", "application");
  const http = new HttpClient(endpoint);
  const sdk = await SdkClient.connect(endpoint);
  await probeSizes(recorder, http);
  await probeSizes(recorder, sdk);
  await probeRefusedFeatures(recorder, sdk);
  await probeQueuedWrite(recorder, http);
  await sdk.close();
}

/** @param {Recorder} recorder */
async function probeIdleLink(recorder) {
  await recorder.cluster.runCommand("verify");
  await sleep(2 * STEP_MILLIS);
  for (const { name, replication } of (await recorder.cluster.readStatus()).sites) {
    const rate = replication.link_bytes_per_second;
    recorder.recordProbe(
      `P5: idle ${name} sends only heartbeats: ${rate} B/s`,
      /true/,
      rate < MAX_HEARTBEAT_BYTES_PER_SECOND,
    );
  }
}

/** @type {(recorder: Recorder, client: HttpClient | SdkClient) => Promise<void>} */
const probeSizes = async (recorder, client) => {
  const key = `sizes-${client.name}`;
  const largestBody = randomBytes(MAX_BODY_BYTES / 2).toString("hex");
  /** @type {[name: string, request: Request, expectedHttpError?: RegExp][]} */
  const cases = [
    ["250-byte key", { kind: "put", key: key.padEnd(250, "k"), value: "1" }],
    ["251-byte key", { kind: "put", key: key.padEnd(251, "k"), value: "1" }, /400 (?=.*251)(?=.*250)/],
    ["20 MiB body", { kind: "put", key, value: largestBody }],
    ["larger body", { kind: "put", key, value: `${largestBody}x` }, /413 (?=.*20971521)(?=.*20971520)/],
    ["63 KiB attribute", { kind: "attribute", key, value: "x".repeat(63 * 1024) }],
    ["65 KiB of attributes", { kind: "import", key, value: "x".repeat(2 * 1024) }, /413 .*65536/],
    ["31 s lock", { kind: "lock", key, ttlSeconds: 31 }, /400 (?=.*31)(?=.*30)/],
    ["30 s lock", { kind: "lock", key, ttlSeconds: 30 }],
  ];
  for (const [name, request, expectedHttpError] of cases) {
    const { outcome, error } = await client.executeRequest(request);
    const expectedError = expectedHttpError && (client instanceof HttpClient ? expectedHttpError : /^refused/);
    recorder.recordProbe(`${client.name}: ${name}`, expectedError ?? /^ok/, `${outcome} ${error}`);
  }
  const { body } = await client.executeRequest({ kind: "get", key });
  recorder.recordProbe(`${client.name}: the body is returned byte for byte`, /true/, body === largestBody);
};

/** @type {(recorder: Recorder, sdk: SdkClient) => Promise<void>} */
const probeRefusedFeatures = async (recorder, sdk) => {
  const key = "refused-features";
  const { collection } = sdk;
  const { cas } = await sdk.executeRequest({ kind: "put", key, value: "1" });
  const calls = {
    prepend: () => collection.binary().prepend(key, "2"),
    append: () => collection.binary().append(key, "2"),
  };
  for (const [name, callSdk] of Object.entries(calls)) {
    recorder.recordProbe(`sdk: ${name} is refused`, /^(?!.*Timeout).*Error/, await callSdk().then(() => "ok", String));
  }
  const document = await sdk.executeRequest({ kind: "get", key });
  recorder.recordProbe(
    "sdk: refused features have no effect",
    new RegExp(`^1 ${cas}$`),
    `${document.body} ${document.cas}`,
  );
};

/** @type {(recorder: Recorder, http: HttpClient) => Promise<void>} */
const probeQueuedWrite = async (recorder, http) => {
  const key = "queued-write";
  await http.executeRequest({ kind: "put", key, value: "old" });
  await http.executeRequest({ kind: "lock", key, ttlSeconds: 5 });
  const options = { headers: { Prefer: "respond-async" }, body: "new" };
  const { status } = await http.sendRequest("PUT", `/v1/documents/${key}`, options);
  await http.executeRequest({ kind: "import", key, value: "queued behind the write" });
  const { body } = await http.executeRequest({ kind: "get", key });
  recorder.recordProbe("P4: a queued write lands without its client", /^202 new$/, `${status} ${body}`);
};
