package duty

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// Chore is something that a control node does over and over.
type Chore struct {
	// What names it in the status and the log.
	What string
	Do   func(context.Context, schedule.Situation) error
	// Needs says when it is done, and which sides its situation has.
	Needs Needs
	// Every is the pause after a round. After a failure it is cut to a second, or raised to a Tick.
	Every time.Duration
	// ByTables says that a round goes through every table, and may wait longer where those are thousands.
	ByTables bool
	// Pace, if set, gives each pause instead, from the number of rounds in a row that have failed.
	Pace func(failures int) time.Duration
	// Limit bounds a round, and is LookTimeout unless set. With retry.Forever the loop is outside the Rounds, like a job.
	Limit time.Duration
	// Quiet keeps failures out of the status, where something else shows them. The first of each run is logged.
	Quiet bool
}

// Round is the work of a chore that says itself how long to pause after a success.
type Round func(context.Context, schedule.Situation) (pause time.Duration, err error)

// SelfPaced returns the chore with a Round for its Do and its Pace.
func (c Chore) SelfPaced(round Round) Chore {
	var pause time.Duration
	c.Do = func(ctx context.Context, now schedule.Situation) (err error) {
		if pause, err = round(ctx, now); err != nil {
			pause = c.afterFailure()
		}
		return err
	}
	c.Pace = func(int) time.Duration { return pause }
	return c
}

func (c Chore) afterFailure() time.Duration { return max(min(c.Every, time.Second), Tick) }

// Loop starts a goroutine that does each chore whenever it is due, until ctx ends. It is the leader's one way to poll.
//
// The chores of a loop take turns, in the order given, and one that hangs holds up the rest until its limit.
// So chores share a loop if they wait for the same thing, such as one side or one lock.
func (t *Term) Loop(ctx context.Context, chores ...Chore) {
	l := t.connections.newLoop(chores, t.follow, t.Keep)
	t.loops.Add(1)
	t.Go(func() { l.run(ctx) })
}

// Loops counts those that the term has started.
func (t *Term) Loops() int { return int(t.loops.Load()) }

// Loop is Term.Loop for a node that may not lead, and so has no status. It returns once ctx has ended.
func (c *Connections) Loop(ctx context.Context, chores ...Chore) {
	c.newLoop(chores, func(schedule.Situation) {}, warn).run(ctx)
}

// warn logs a failure, unless the end of ctx has caused it.
func warn(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil {
		slog.Warn("failed, and will try again", "what", what, "error", err)
	}
}

type loop struct {
	view   view
	pacer  *Pacer
	turns  []turn
	report func(ctx context.Context, what string, err error)
}

// turn is a chore's place in its loop.
type turn struct {
	Chore
	due      time.Time
	failures int
}

func (c *Connections) newLoop(chores []Chore, follow func(schedule.Situation), report func(context.Context, string, error)) *loop {
	l := &loop{view: view{connections: c, follow: follow}, report: report}
	rounds, names := &c.Rounds, []string{}
	for _, chore := range chores {
		l.turns, names = append(l.turns, turn{Chore: chore}), append(names, chore.What)
		if chore.Limit == retry.Forever {
			rounds = new(Rounds)
		}
	}
	l.pacer = rounds.Join(strings.Join(names, ", ")) //nolint:forbidigo // this is the one way
	return l
}

func (l *loop) run(ctx context.Context) {
	defer l.pacer.Leave()
	defer l.view.closeUnless(func(ownSide) bool { return false })
	for pause := time.Duration(0); l.pacer.Next(ctx, pause) == nil; {
		awaited := l.pacer.awaited()
		for i := range l.turns {
			if t := &l.turns[i]; ctx.Err() == nil && (awaited || time.Until(t.due) <= 0) {
				rest := l.round(ctx, t)
				t.due = time.Now().Add(rest)
			}
		}
		pause = time.Until(slices.MinFunc(l.turns, func(a, b turn) int { return a.due.Compare(b.due) }).due)
	}
	for _, t := range l.turns {
		l.report(ctx, t.What, nil)
	}
}

// round does a chore once, if its needs are met, and returns the pause that follows.
func (l *loop) round(ctx context.Context, t *turn) time.Duration {
	now, met := l.view.situation(ctx, t.Needs)
	if !met {
		l.report(ctx, t.What, nil)
		return Tick / 4
	}
	limited, cancel := ctx, func() {}
	if t.Limit != retry.Forever {
		limited, cancel = context.WithTimeout(ctx, cmp.Or(t.Limit, LookTimeout))
	}
	err := t.Do(limited, now)
	cancel()
	if !t.Quiet && !l.view.alone(now) {
		l.report(ctx, t.What, err)
	} else if l.report(ctx, t.What, nil); t.failures == 0 {
		warn(ctx, t.What, err)
	}
	if t.failures++; err == nil {
		t.failures = 0
	}
	switch {
	case t.Pace != nil:
		return t.Pace(t.failures)
	case err != nil:
		return t.afterFailure()
	case t.ByTables && now.Sides != nil:
		return api.ForTables(t.Every, len(now.Sides.Tables))
	}
	return t.Every
}
