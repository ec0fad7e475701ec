import { createHash } from "node:crypto";

/** A seeded generator: SHA-256 in counter mode. */
export class Random {
  #counter = 0;

  /** @param {string} seed */
  constructor(seed) {
    this.seed = seed;
  }

  /** @param {number} bound Exclusive. */
  nextInteger(bound) {
    return createHash("sha256").update(`${this.seed}/${this.#counter++}`).digest().readUInt32BE() % bound;
  }

  /** @type {<T>(items: readonly T[]) => T} */
  pickItem = (items) => items[this.nextInteger(items.length)];

  /** @type {<T>(items: readonly T[]) => T[]} */
  shuffleItems = (items) => {
    const remaining = [...items];
    return items.flatMap(() => remaining.splice(this.nextInteger(remaining.length), 1));
  };
}
