import { TidemarkError, Unavailable } from "./errors.js";

export type Side = "source" | "target";

interface Route {
  revision: number;
  live: Side;
  cut_off?: boolean;
}

interface Block {
  numbers: bigint[];
  size: number;
  drawn: number;
}

const routeMs = 1000;
const numbersMs = 5000;
// A block that lasts less than busyMs is followed by one of twice its size. One that is older than staleMs is dropped.
const busyMs = 1000;
const staleMs = 10_000;
const largestBlock = 10_000;

/** Says which side is live, and gives numbers. */
export type Router = Pick<Gateways, "side" | "doubt" | "number">;

/** Asks the gateways for routes and numbers. A route is only a hint, so it is kept until a side refuses. */
export class Gateways {
  private readonly routes = new Map<string, Route>();
  private readonly doubted = new Set<string>();
  private readonly blocks = new Map<string, Block>();

  constructor(
    private urls: string[],
    private readonly token: string,
    private readonly send: typeof fetch,
  ) {}

  async side(tables: string[]): Promise<Side> {
    const [first, ...others] = await Promise.all(tables.map((table) => this.route(table)));
    if (!first) throw new TidemarkError("a transaction must name its tables");
    if (others.some((route) => route.revision !== first.revision && route.live !== first.live)) {
      throw new Unavailable("the route is changing");
    }
    if (others.some((route) => route.live !== first.live)) throw new TidemarkError(`no one side has all of ${tables.join(", ")}`);
    return first.live;
  }

  /** Has the next transaction ask again. It goes by the old route if no gateway answers. */
  doubt(tables: string[]): void {
    for (const table of tables) this.doubted.add(table);
  }

  private async route(table: string): Promise<Route> {
    const known = this.routes.get(table);
    if (known && !this.doubted.delete(table)) return known;
    const answers: Route[] = [];
    try {
      await this.ask(`/v1/route?table=${encodeURIComponent(table)}`, routeMs, {}, (text) => {
        const route = JSON.parse(text) as Route;
        answers.push(route);
        return !route.cut_off;
      });
    } catch (error) {
      if (!(error instanceof Unavailable) || !(known ?? answers[0])) throw error;
    }
    const route = answers.find((answer) => !answer.cut_off) ?? answers[0] ?? (known as Route);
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
  private async ask(path: string, ms: number, request: RequestInit, take: (text: string) => boolean): Promise<void> {
    let cause: unknown;
    for (const url of this.urls) {
      try {
        const response = await this.send(url.replace(/\/$/, "") + path, { ...request, signal: AbortSignal.timeout(ms) });
        const text = await response.text();
        if (!response.ok) throw new (response.status < 500 ? TidemarkError : Unavailable)(`${url}: ${text.trim()}`);
        if (take(text)) {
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
