package warden

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// strangerLife is how long a gateway's report of a stranger stands. It repeats that twice a second.
const strangerLife = 2 * time.Second

// stranger is a store that a gateway finds in the place of another.
type stranger struct {
	place string
	witness.Sighting
}

// strangers is never saved, so a gateway that was given the wrong URL leaves no trace once it has gone.
type strangers struct {
	mu    sync.Mutex
	heard map[stranger]time.Time
}

func (s *strangers) note(report witness.Knowledge) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heard == nil {
		s.heard = map[stranger]time.Time{}
	}
	for place, facts := range report {
		if facts.Stranger.Store != "" {
			s.heard[stranger{place, facts.Stranger}] = time.Now()
		}
	}
}

func (s *strangers) recent() []stranger {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.heard, func(_ stranger, at time.Time) bool { return time.Since(at) > strangerLife })
	return slices.Collect(maps.Keys(s.heard))
}

// losses is all that is not served.
type losses struct {
	shards    map[string][]int
	strangers []stranger
	texts     []string
}

func (w *Warden) losses() losses {
	known, state := w.marks.Known(), w.term.Latest()
	found := losses{shards: known.Lost()}
	for store, shards := range found.shards {
		found.texts = append(found.texts, fmt.Sprintf("shards %v of %s came back with old or empty disks", shards, store))
	}
	inUse := []string{witness.HomePlace, plan.Place(state.Migration, side.Source), plan.Place(state.Migration, side.Target), state.TargetPlace}
	for _, s := range w.marks.strangers.recent() {
		if holder := known[s.place].Holder; holder != "" && holder != s.Store && slices.Contains(inUse, s.place) {
			found.strangers = append(found.strangers, s)
			found.texts = append(found.texts, fmt.Sprintf("%s is %s, but %s answers as %s: it is another store, or came back with old or empty disks", s.place, holder, s.URL, s.Store))
		}
	}
	slices.Sort(found.texts)
	return found
}

// Losses describes all that is not served.
func (w *Warden) Losses() []string {
	texts := slices.Concat(w.losses().texts, w.unopenedPlan())
	if shut, state := w.shut.Load(), w.term.Latest(); shut != nil && *shut != "" && state.Stage == plan.Running && state.Halt != nil {
		texts = append(texts, *shut)
	}
	return texts
}

// AcceptLoss implements api.AcceptLoss.
func (w *Warden) AcceptLoss(ctx context.Context, request api.AcceptLossRequest) (api.Nothing, error) {
	found, relapses := w.losses(), w.Relapses(ctx)
	if found.texts = append(found.texts, slices.Sorted(maps.Values(relapses))...); len(found.texts) == 0 {
		return api.Nothing{}, errors.New("no shard is known to have lost data")
	}
	heirs := map[string]string{}
	for _, s := range found.strangers {
		if heir, named := heirs[s.place]; named && heir != s.Store {
			return api.Nothing{}, &api.Refusal{Message: "the gateways reach different stores; give them all the same URL first", Reasons: found.texts}
		}
		heirs[s.place] = s.Store
	}
	if request.AsStored {
		defer w.LetOpen()()
	} else if relapses[side.Target] != "" {
		p, err := w.term.Plan(ctx)
		if err == nil {
			err = w.RefuseOlderWaves(ctx, p, p.PastAfter(w.term.Latest().State))
		}
		if err != nil {
			return api.Nothing{}, err
		}
	}
	state, err := w.term.Apply(ctx, migration.LossAccepted{Losses: found.texts})
	if err == nil && state.Stage == plan.Ended {
		err = w.endRelapses(ctx, state.State, found, relapses)
	}
	if err != nil {
		return api.Nothing{}, err
	}
	for place, heir := range heirs {
		w.marks.Assign(place, heir)
	}
	return api.Nothing{}, w.acceptShards(ctx, found)
}

// endRelapses takes the lost shards and the relapsed sides out of any ended migration that their disks have put them back in.
func (w *Warden) endRelapses(ctx context.Context, state *plan.State, found losses, relapses map[side.Role]string) error {
	for role, place := range map[side.Role]string{
		side.Source: plan.Place(state.Migration, side.Source), side.Target: cmp.Or(state.TargetPlace, plan.Place(state.Migration, side.Target)),
	} {
		if found.shards[w.marks.Known()[place].Holder] == nil && relapses[role] == "" {
			continue
		}
		p, err := w.term.Plan(ctx)
		if err == nil {
			_, err = w.endAgain(ctx, p, role, p.PastAfter(state), true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// acceptShards durably takes the stores with lost shards as they are. One that was
// emptied under running gateways has an identity that nobody knows yet, so its places fall free.
func (w *Warden) acceptShards(ctx context.Context, found losses) error {
	for store := range found.shards {
		w.marks.Replace(store, "")
	}
	w.marks.Forget(func(store string) bool { return found.shards[store] != nil })
	return w.saveMarks(ctx)
}

// AcceptSides durably takes both sides of the migration as they are.
func (w *Warden) AcceptSides(ctx context.Context, now schedule.Situation) error {
	for _, role := range []side.Role{side.Source, side.Target} {
		if store := now.Sides.Side(role).As.Witnessed; store != nil {
			name, err := store.Identify(ctx)
			if err != nil {
				return err
			}
			config := now.Sides.Config(role)
			w.marks.Accept(config.Place, witness.Sighting{Store: name, URL: config.URL})
		}
	}
	return w.acceptShards(ctx, w.losses())
}
