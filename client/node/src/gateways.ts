import { TidemarkError, Unavailable } from "./errors.js";

export type Side = "source" | "target";

interface Route {
  revision: number;
  live: Side;
  cut_off?: boolean;
  final?: boolean;
}

/** A gateway's answer to a question that was sent at `asked`. */
interface Known extends Route {
  asked: number;
  /** When to ask again, in the background. */
  due: number;
  unanswered?: boolean;
}

/** The side to use. With `expired` it is the source, as the gateways said before they fell silent. */
export interface Way {
  side: Side;
  expired: boolean;
}

interface Block {
  numbers: bigint[];
  size: number;
  drawn: number;
}

const routeMs = 1000;
// A rollback that cannot close the target waits for the routes' life to end.
const routeLifeMs = 2000;
const renewMs = routeLifeMs / 2;
const numbersMs = 5000;
// A block that lasts less than busyMs is followed by one of twice its size. One that is older than staleMs is dropped.
const busyMs = 1000;
const staleMs = 10_000;
const largestBlock = 10_000;

export const noRoute = "no gateway can say which side is live";

const isExpired = (route: Known) => !route.final && performance.now() - route.asked > routeLifeMs;

/** Says which side is live, and gives numbers. */
export type Router = Pick<Gateways, "side" | "number">;

/** Asks the gateways for routes and numbers. */
export class Gateways {
  private readonly routes = new Map<string, Known>();
  private readonly blocks = new Map<string, Block>();

  constructor(
    private urls: string[],
    private readonly token: string,
    private readonly send: typeof fetch,
  ) {}

  /** With `afresh` it asks the gateways first. */
  async side(tables: string[], afresh: boolean): Promise<Way> {
    const [first, ...others] = await Promise.all(tables.map((table) => this.route(table, afresh)));
    if (!first) throw new TidemarkError("a transaction must name its tables");
    if (others.some((route) => route.revision !== first.revision && route.live !== first.live)) {
      throw new Unavailable("the route is changing");
    }
    if (others.some((route) => route.live !== first.live)) throw new TidemarkError(`no one side has all of ${tables.join(", ")}`);
    const expired = [first, ...others].some(isExpired);
    if (expired && first.live !== "source") throw new Unavailable(noRoute);
    return { side: first.live, expired };
  }

  private async route(table: string, afresh: boolean): Promise<Known> {
    const known = this.routes.get(table);
    if (!known || afresh || (isExpired(known) && !known.unanswered)) return this.renewInUse(table);
    if (!known.final && performance.now() > known.due) {
      known.due = Number.POSITIVE_INFINITY;
      this.renewInUse(table).catch(() => {}); // Whoever finds the route expired asks again.
    }
    return known;
  }

  private async renewInUse(table: string): Promise<Known> {
    const [known, route] = [this.routes.get(table), await this.renew(table)];
    if (route.final && !known?.final) void this.renewIdle();
    return route;
  }

  /** The idle tables have most likely moved for good too, and the gateways may be gone by their next use. */
  private async renewIdle(): Promise<void> {
    for (const [table, route] of this.routes) if (!route.final) await this.renew(table).catch(() => {});
  }

  /** Returns the old route if no gateway answers. */
  private async renew(table: string): Promise<Known> {
    const answers: Known[] = [];
    try {
      await this.ask(`/v1/route?table=${encodeURIComponent(table)}`, routeMs, {}, (text, asked) => {
        const route = JSON.parse(text) as Route;
        answers.push({ ...route, asked, due: asked + renewMs });
        return !route.cut_off;
      });
    } catch (error) {
      const [old, unanswered] = [this.routes.get(table), error instanceof Unavailable];
      if (old) Object.assign(old, { due: performance.now() + renewMs, unanswered });
      if (!unanswered || !(old ?? answers[0])) throw error;
    }
    const route = answers.find((answer) => !answer.cut_off) ?? answers[0] ?? (this.routes.get(table) as Known);
    this.routes.set(table, route);
    return route;
  }

  async number(table: string, sequence: string): Promise<bigint> {
    const name = JSON.stringify([table, sequence]);
    const block = this.blocks.get(name) ?? { numbers: [], size: 1, drawn: Number.NEGATIVE_INFINITY };
    this.blocks.set(name, block);
    if (performance.now() - block.drawn > staleMs) block.numbers = [];
    for (;;) {
      const number = block.numbers.pop();
      if (number !== undefined) return number;
      const count = performance.now() - block.drawn < busyMs ? Math.min(2 * block.size, largestBlock) : 1;
      const request = {
        method: "POST",
        headers: { authorization: `Bearer ${this.token}` },
        body: JSON.stringify({ table, sequence, count }),
      };
      await this.ask("/v1/numbers", numbersMs, request, (text) => {
        // JSON.parse would round a number of over 53 bits.
        const numbers = (/^\{"numbers":\[([-\d,]+)\]\}/.exec(text)?.[1]?.split(",") ?? []).map(BigInt);
        Object.assign(block, { numbers: numbers.reverse().concat(block.numbers), size: count, drawn: performance.now() });
        return numbers.length > 0;
      });
    }
  }

  /** Asks one gateway after another until take accepts an answer. That gateway is asked first the next time. */
  private async ask(path: string, ms: number, request: RequestInit, take: (text: string, asked: number) => boolean): Promise<void> {
    let cause: unknown;
    for (const url of this.urls) {
      try {
        const asked = performance.now();
        const response = await this.send(url.replace(/\/$/, "") + path, { ...request, signal: AbortSignal.timeout(ms) });
        const text = await response.text();
        if (!response.ok) throw new (response.status < 500 ? TidemarkError : Unavailable)(`${url}: ${text.trim()}`);
        if (take(text, asked)) {
          this.urls = [url, ...this.urls.filter((other) => other !== url)];
          return;
        }
      } catch (error) {
        if (error instanceof TidemarkError && !(error instanceof Unavailable)) throw error;
        cause = error;
      }
    }
    throw new Unavailable("no gateway can answer", { cause });
  }
}
