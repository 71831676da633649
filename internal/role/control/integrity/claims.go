package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// claimBytes is what a row's claims take of the throttle's budget.
	claimBytes = 64
	// A step of the fill, or of a check that somebody waits for, has hurriedClaimRows. One of the scrub has scrubClaimRows.
	hurriedClaimRows = 1 << 20
	scrubClaimRows   = 5000
	// After a step of the fill that fails or takes over longestFillStep, the next has scrubClaimRows, and each quick one doubles that.
	longestFillStep = 10 * time.Second
	// The scrub rests scrubClaimsRest times as long as it has worked.
	scrubClaimsRest = 9
	// Replay's rows get their claims every claimsInterval, and a cutover's pause makes those that are left. So no step may have taken over longestClaimsStep.
	claimsInterval     = 250 * time.Millisecond
	idleClaimsInterval = 500 * time.Millisecond
	longestClaimsStep  = time.Second
	// While replay lags by more than lagBeforeClaims, the target's cores are left to it.
	lagBeforeClaims = 3 * time.Second
	claimedAtOnce   = 16
)

// claims is what the guard knows of the claims of a target that is a side.Claimer.
type claims struct {
	// passing lets one caller at a time take the fills and the checks on.
	passing chansync.Lock
	// scrubDue belongs to the chore.
	scrubDue time.Time

	mu        sync.Mutex
	migration string
	tables    map[string]side.Claims
	// fillRows bounds the next step of any fill, unless it is 0.
	fillRows atomic.Int64
}

func claimedTables(sides *plan.Sides) []*record.Table {
	if sides == nil || sides.Target.As.Claimer == nil || !slices.ContainsFunc(sides.Tables, (*record.Table).HasClaims) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(sides.Tables), func(t *record.Table) bool { return !t.HasClaims() })
}

// Claims returns how the claims of each table that has any were last seen to stand.
func (g *Guard) Claims(state *plan.State) (all []side.Claims) {
	for _, t := range claimedTables(g.term.Board.OpenSides()) {
		all = append(all, g.claims.of(state, t))
	}
	return all
}

func (c *claims) of(state *plan.State, t *record.Table) side.Claims {
	c.mu.Lock()
	defer c.mu.Unlock()
	if known, ok := c.tables[t.Name]; ok && c.migration == state.Migration {
		return known
	}
	return side.Claims{Table: t.Name}
}

func (c *claims) fallBehind() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, standing := range c.tables {
		standing.Behind = true
		c.tables[name] = standing
	}
}

// step makes one call of the Claimer, and keeps what it says.
func (c *claims) step(ctx context.Context, now schedule.Situation, t *record.Table, do func(context.Context, side.Claimer) (side.Claims, error)) (side.Claims, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*duty.LookTimeout)
	defer cancel()
	standing, err := do(ctx, now.Sides.Target.As.Claimer)
	if err != nil {
		return standing, fmt.Errorf("the claims of table %q: %w", t.Name, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.migration != now.State.Migration {
		c.migration, c.tables = now.State.Migration, map[string]side.Claims{}
	}
	c.tables[t.Name] = standing
	return standing, nil
}

func (g *Guard) keepingClaims() duty.Chore {
	return duty.Chore{What: "keep the claims", Every: idleClaimsInterval, Limit: retry.Forever}.SelfPaced(g.keepClaims)
}

// keepClaims takes every table's claims one step on, and now and then the scrub of one table's.
func (g *Guard) keepClaims(ctx context.Context, now schedule.Situation) (pause time.Duration, err error) {
	tables := claimedTables(now.Sides)
	if len(tables) == 0 || !now.State.Working() || now.State.Switch != nil {
		return idleClaimsInterval, nil
	}
	if err := g.claims.passing.Acquire(ctx); err != nil {
		return 0, err
	}
	defer g.claims.passing.Release()
	if now.State.Live == side.Source && g.term.Board.Replication().Lag > lagBeforeClaims {
		g.claims.fallBehind()
		return claimsInterval, nil
	}
	tables = slices.DeleteFunc(tables, func(t *record.Table) bool { return now.State.Tables[t.Name].Halt != nil })
	if err := fanout.Each(ctx, tables, claimedAtOnce, func(ctx context.Context, t *record.Table) error { return g.keepClaimsOf(ctx, now, t) }); err != nil {
		return 0, err
	}
	pause = idleClaimsInterval
	for _, t := range tables {
		if standing := g.claims.of(now.State, t); standing.Behind || !standing.Filled && standing.StepRows > 0 {
			return 0, nil
		} else if standing.StepRows > 0 {
			pause = claimsInterval
		}
	}
	return pause, g.scrubClaims(ctx, now, tables)
}

// keepClaimsOf fills claims in within the throttle's budget. Those of replay's rows it makes at once, as replay makes the rows.
func (g *Guard) keepClaimsOf(ctx context.Context, now schedule.Situation, t *record.Table) error {
	keep := func(rows int) (side.Claims, error) {
		return g.claims.step(ctx, now, t, func(ctx context.Context, claimer side.Claimer) (side.Claims, error) {
			began := time.Now()
			standing, err := claimer.KeepClaims(ctx, t, rows)
			standing.Behind = standing.Behind || standing.StepRows > 0 && time.Since(began) > longestClaimsStep
			return standing, err
		})
	}
	if g.claims.of(now.State, t).Filled {
		_, err := keep(scrubClaimRows)
		return err
	}
	most := cmp.Or(g.claims.fillRows.Load(), hurriedClaimRows)
	return paceClaims(ctx, g.governor.PaceAwaited, int(most), func(rows int) (side.Claims, error) {
		began := time.Now()
		standing, err := keep(rows)
		if err != nil || time.Since(began) > longestFillStep {
			g.claims.fillRows.Store(scrubClaimRows)
		} else if standing.StepRows > 0 {
			g.claims.fillRows.CompareAndSwap(most, min(2*most, hurriedClaimRows))
		}
		return standing, err
	})
}

func paceClaims(ctx context.Context, pace func(context.Context, int, func(int) int64) error, rows int, step func(rows int) (side.Claims, error)) (failure error) {
	if err := pace(ctx, rows*claimBytes, func(pieceBytes int) int64 {
		var standing side.Claims
		standing, failure = step(max(pieceBytes/claimBytes, scrubClaimRows))
		return int64(standing.StepRows) * claimBytes
	}); err != nil {
		return err
	}
	return failure
}

// scrubClaims takes on the check of the table whose last is the oldest, unless a switch is in sight.
func (g *Guard) scrubClaims(ctx context.Context, now schedule.Situation, tables []*record.Table) error {
	tables = slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool {
		standing := g.claims.of(now.State, t)
		return !standing.Filled || standing.PassRows == 0 && time.Since(standing.Checked).Abs() < plan.RepeatInterval
	})
	if len(tables) == 0 || g.term.Board.Hushing() || len(now.State.Jobs) > 0 || now.State.Held() || time.Until(g.claims.scrubDue) > 0 {
		return nil
	}
	t := slices.MinFunc(tables, func(a, b *record.Table) int {
		return g.claims.of(now.State, a).Checked.Compare(g.claims.of(now.State, b).Checked)
	})
	began := time.Now()
	defer func() { g.claims.scrubDue = time.Now().Add(scrubClaimsRest * time.Since(began)) }()
	// Replay's rows wait for this chore, so it gives up its turn if a hold begins.
	turn, giveUp := context.WithCancel(ctx)
	defer giveUp()
	g.term.Go(func() {
		defer giveUp()
		pace := retry.Pace{First: claimsInterval, Longest: claimsInterval}
		_ = pace.Until(turn, func() (bool, error) { return g.term.Latest().Held(), nil }) // It fails only once the step has ended.
	})
	if err := paceClaims(turn, g.governor.PaceScrub, scrubClaimRows, g.claimsChecker(ctx, now, t, false)); !errors.Is(err, turn.Err()) {
		return err
	}
	return ctx.Err()
}

func (g *Guard) claimsChecker(ctx context.Context, now schedule.Situation, t *record.Table, afresh bool) func(rows int) (side.Claims, error) {
	return func(rows int) (side.Claims, error) {
		return g.claims.step(ctx, now, t, func(ctx context.Context, claimer side.Claimer) (side.Claims, error) {
			return claimer.CheckClaims(ctx, t, rows, afresh)
		})
	}
}

// inTurn runs one step between those of the chore.
func (c *claims) inTurn(ctx context.Context, step func() error) error {
	if err := c.passing.Acquire(ctx); err != nil {
		return err
	}
	defer c.passing.Release()
	return duty.Outlast(ctx, step)
}

// CheckClaims takes the check of each table's claims one large step on, which is all of it for a small table. With whole it makes a new one to its end.
func (g *Guard) CheckClaims(ctx context.Context, now schedule.Situation, whole bool) ([]side.Claims, error) {
	for _, t := range claimedTables(now.Sides) {
		for afresh := whole; ; afresh = false {
			// It waits for the budget before it takes its turn, or it would keep the chore waiting too.
			if err := paceClaims(ctx, g.governor.PaceAwaited, hurriedClaimRows, func(rows int) (standing side.Claims, err error) {
				err = g.claims.inTurn(ctx, func() (err error) {
					standing, err = g.claimsChecker(ctx, now, t, afresh)(rows)
					return err
				})
				return standing, err
			}); err != nil {
				return nil, err
			}
			if standing := g.claims.of(now.State, t); !standing.Filled {
				if err := g.fillClaims(ctx, now, t); err != nil {
					return nil, err
				}
			} else if !whole || standing.PassRows == 0 {
				break
			}
		}
	}
	return g.Claims(now.State), nil
}

func (g *Guard) fillClaims(ctx context.Context, now schedule.Situation, t *record.Table) (err error) {
	for err == nil && !g.claims.of(now.State, t).Filled {
		err = g.claims.inTurn(ctx, func() error { return g.keepClaimsOf(ctx, now, t) })
	}
	return err
}

// MendClaims mends the claims that are on record as wrong. It returns how many it has, and how many are left.
func (g *Guard) MendClaims(ctx context.Context, now schedule.Situation) (mended, left int, _ error) {
	tried := 0
	for _, t := range claimedTables(now.Sides) {
		tried += len(g.claims.of(now.State, t).Wrong)
		err := g.claims.inTurn(ctx, func() error {
			_, err := g.claims.step(ctx, now, t, func(ctx context.Context, claimer side.Claimer) (side.Claims, error) {
				return claimer.MendClaims(ctx, t)
			})
			return err
		})
		if err == nil {
			err = g.fillClaims(ctx, now, t)
		}
		if err != nil {
			return 0, 0, err
		}
		left += len(g.claims.of(now.State, t).Wrong)
	}
	return max(tried-left, 0), left, nil
}

// ClaimsBlockers lists what about the claims stands in the way of a cutover and of finish: what lasts, and what passes by itself.
func (g *Guard) ClaimsBlockers(state *plan.State) (lasting, passing []string) {
	for _, c := range g.Claims(state) {
		switch {
		case len(c.Wrong) > 0 || c.MoreWrong:
			lasting = append(lasting, fmt.Sprintf("table %q has wrong claims, so that two rows could take one value; list them with `tidemark verify`, and mend them with `tidemark repair`", c.Table))
		case state.Copying():
		case !c.Filled:
			passing = append(passing, fmt.Sprintf("the claims of table %q are being filled in: %s so far", c.Table, human.Plural(c.PassRows, "row")))
		case c.Behind:
			passing = append(passing, fmt.Sprintf("the claims of table %q are catching up with replay", c.Table))
		}
	}
	return lasting, passing
}

// ClaimsBeforeFinish lists what about the claims refuses finish. It fails unless each table's have been checked since the cutover, by the end of ctx.
func (g *Guard) ClaimsBeforeFinish(ctx context.Context, now schedule.Situation) (reasons []string, _ error) {
	for {
		all, err := g.CheckClaims(ctx, now, false)
		if reasons, _ = g.ClaimsBlockers(now.State); len(reasons) > 0 {
			return reasons, nil
		} else if err != nil {
			return nil, fmt.Errorf("%w; `tidemark verify --full` checks them however long that takes", err)
		} else if !slices.ContainsFunc(all, func(c side.Claims) bool { return c.Checked.IsZero() }) {
			return nil, nil
		}
	}
}
