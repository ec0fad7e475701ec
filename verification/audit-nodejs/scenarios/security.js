// Probes the role table and the TLS statements of docs/security.md.
/** @import { Request } from "../history.js" */
/** @import { Endpoint } from "../cluster/cluster.js" */
/** @import { Recorder } from "../record/recorder.js" */
import { HttpClient } from "../record/http-client.js";
import { SdkClient } from "../record/sdk-client.js";

/** @type {Request["kind"][]} */
const KINDS = ["get", "metadata", "import", "attribute", "put", "lock", "delete"];
const ALLOWED_KINDS_BY_ROLE = {
  monitor: [],
  read_only: ["get", "metadata"],
  importer: ["get", "metadata", "import"],
  application: KINDS,
};
const ADMIN_PATHS = [
  "/v1/conflicts/purge?until=0s",
  "/v1/conflicts/id/restore",
  "/v1/replication/pause",
  "/v1/replication/limit?bandwidth=1Mbit",
  "/v1/replication/rewind",
  "/v1/site/rebuild?site=east",
  "/v1/cluster/nodes/east-1/drain",
  "/v1/cluster/nodes/east-1/remove",
  "/v1/cluster/recovery?lost_nodes=east-1",
];

/** @param {Recorder} recorder */
export async function probeSecurity(recorder) {
  for (const [role, allowedKinds] of Object.entries(ALLOWED_KINDS_BY_ROLE)) {
    await probeRole(recorder, role, allowedKinds);
  }
  await probeConnections(recorder, recorder.cluster.getEndpoint("east", "admin"));
}

/** @type {(recorder: Recorder, role: string, allowedKinds: string[]) => Promise<void>} */
const probeRole = async (recorder, role, allowedKinds) => {
  const admin = new HttpClient(recorder.cluster.getEndpoint("east", "admin"));
  const http = new HttpClient(recorder.cluster.getEndpoint("east", role));
  const sdk = await SdkClient.connect(http.endpoint);
  for (const client of [http, sdk]) {
    for (const kind of KINDS) {
      const key = `${role}-${client.name}-${kind}`;
      const { cas } = await admin.executeRequest({ kind: "put", key, value: "1" });
      const value = ["import", "attribute", "put"].includes(kind) ? "2" : undefined;
      const { outcome, error } = await client.executeRequest({
        kind,
        key,
        value,
        ...(kind === "lock" && { ttlSeconds: 5 }),
      });
      const effect = (await admin.executeRequest({ kind: "get", key })).cas === cas ? "unchanged" : "changed";
      const expected = allowedKinds.includes(kind) ? /^ok/ : /^refused unchanged/;
      recorder.recordProbe(`${client.name}: ${kind} as ${role}`, expected, `${outcome} ${effect} ${error}`);
    }
  }
  for (const path of ADMIN_PATHS) {
    recorder.recordProbe(`${path} as ${role}`, /403/, (await http.sendRequest("POST", path)).status);
  }
  await sdk.close();
};

/** @type {(recorder: Recorder, endpoint: Endpoint) => Promise<void>} */
const probeConnections = async (recorder, endpoint) => {
  /** @param {Partial<Endpoint>} overrides */
  const getStatusCode = (overrides) =>
    new HttpClient({ ...endpoint, ...overrides }).sendRequest("GET", "/v1/status").then(({ status }) => status, String);
  const password = "incorrect-password";
  const plaintextNodes = endpoint.nodes.map((node) => ({ ...node, http_url: node.http_url.replace("https", "http") }));

  recorder.recordProbe("http: wrong password", /401/, await getStatusCode({ password }));
  recorder.recordProbe("http: plaintext", /Error/, await getStatusCode({ nodes: plaintextNodes }));
  recorder.recordProbe("http: client without ca.pem", /certificate/, await getStatusCode({ certificate: undefined }));
  const result = await SdkClient.connect({ ...endpoint, password }).then((sdk) => sdk.close(), String);
  recorder.recordProbe("sdk: wrong password", /AuthenticationFailure/, result);
  const { body } = await new HttpClient(endpoint).sendRequest("PUT", "/v1/faults/clock", {
    body: '{"offset_millis":1}',
  });
  recorder.recordProbe("fault commands are off in a deployment", /fault_injection/, body);
};
