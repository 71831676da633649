// Package warden holds the sides to the control nodes' record. Apart from a switch, it alone prepares, fences and retires a store.
//
// Each side has one loop, whose round observes, has package standing decide, and acts. A command that
// depends on the outcome runs a round itself, so it does not matter whether the loop has come first.
//
//	round, observe, act   one round
//	questions             the rounds that commands run
//	lifecycle, waves      taking a side into a migration and out of it, and out of earlier ones once more
//	former                a server that is no longer the source's primary
//	bookmarks, marks      what is stored so that a loss will show
//	deposits              the copy of the record that both databases keep
//	losses, sealed        what is not served, and accept-loss
package warden

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

const (
	roundInterval = 2 * time.Second
	// goneStoreInterval spares a store that may well have been given up.
	goneStoreInterval = 30 * time.Second
	dropLogInterval   = 15 * time.Second
)

// Warden watches both sides during one term.
type Warden struct {
	term *duty.Term
	// open is the term's, but in the warden of a former primary.
	open  side.Opener
	marks marks
	// comparisons has the latest of each side's deposit with the record.
	comparisons comparisons
	// acting has, for each side, the lock under which a round changes it.
	acting map[side.Role]chansync.Lock
	// opening is shared by the calls that may open a finished migration's tables with older fields.
	opening sync.RWMutex
	// sighting guards the stored sighting of the source's tables.
	sighting sync.Mutex
	// shut says that the live side is closed, if it is.
	shut atomic.Pointer[string]
	// sealedOff names the migration whose plan cannot be unsealed, if there is one.
	sealedOff atomic.Pointer[string]
}

// New returns a term's warden.
func New(ctx context.Context, term *duty.Term) (*Warden, error) {
	w := &Warden{term: term, open: term.Open, acting: map[side.Role]chansync.Lock{side.Source: chansync.NewLock(), side.Target: chansync.NewLock()}}
	return w, w.marks.load(ctx, term)
}

// Start starts each side's loop. They run while the migration is halted or paused, and after its end.
func (w *Warden) Start(ctx context.Context) {
	w.term.Go(func() { w.tryKey(ctx) })
	w.term.Loop(ctx, w.watchPresent(side.Source), w.watchPast(side.Source, "close the source's moved tables again"), w.tendingEndedSource(), w.depositing(side.Source))
	w.term.Loop(ctx, duty.Chore{What: "close the source's former primary", Needs: duty.NoSide, Pace: untilGone, Do: w.closeFormer})
	w.term.Loop(ctx, w.watchPresent(side.Target), w.watchPast(side.Target, "close the ended migration's target again"), w.depositing(side.Target))
}

// watchPresent leaves the other side's silence to that one's loop, and a loss to the halt or the job that it leads to.
func (w *Warden) watchPresent(role side.Role) duty.Chore {
	return duty.Chore{
		What: fmt.Sprintf("check the %s's fences and history", role), Needs: duty.Only(role), Every: roundInterval,
		Do: func(ctx context.Context, now schedule.Situation) error {
			r := round{Warden: w, now: now, question: standing.Question{Of: role}, standbyPatience: roundInterval}
			verdict, err := r.run(ctx)
			return errors.Join(verdict.Unknown[role], err)
		},
	}
}

// watchPast shows in the status only a closing that fails, since a store that no migration uses may be gone for good.
func (w *Warden) watchPast(role side.Role, closing string) duty.Chore {
	r := round{Warden: w, question: standing.Question{Of: role, Past: true}}
	return duty.Chore{
		What: fmt.Sprintf("keep the %s out of ended migrations", role), Needs: duty.NoSide, Quiet: true,
		Pace: untilGone,
		Do: func(ctx context.Context, now schedule.Situation) (err error) {
			r.now, r.now.Sides = now, &plan.Sides{}
			if now.State.Stage == plan.Ended || now.State.Reclosing { // nothing else needs the plan, which may be large
				if r.now.Sides.Plan, err = w.term.Plan(ctx); err != nil || r.now.Sides.Migration != now.State.Migration {
					return err
				}
			}
			verdict, err := r.run(ctx)
			w.term.Keep(ctx, closing, err)
			return errors.Join(verdict.Unknown[role], err)
		},
	}
}

func untilGone(failures int) time.Duration {
	return min(roundInterval*time.Duration(1+failures/10), goneStoreInterval)
}

// tendingEndedSource deals with what a standby that is promoted, or a backup, may bring back of an ended migration:
// its hold on the source's log, and after an abort the guards that wait for the server to be confirmed.
func (w *Warden) tendingEndedSource() duty.Chore {
	return duty.Chore{
		What: "free the source from the ended migration", Needs: duty.NoSide, Quiet: true, Limit: relapseTimeout,
		Pace: func(int) time.Duration { return dropLogInterval },
		Do: func(ctx context.Context, now schedule.Situation) error {
			if now.State.Stage != plan.Ended || now.State.SourceLeft {
				return nil
			}
			p, err := w.term.Plan(ctx)
			if err != nil || p.Migration != now.State.Migration {
				return err
			}
			return w.with(ctx, p.Config(side.Source), func(source side.Side) error {
				if source.As.Keeper == nil {
					return nil
				}
				return errors.Join(w.term.ConfirmRun(ctx, now.State, source), source.DropLog(ctx, 0))
			})
		},
	}
}
