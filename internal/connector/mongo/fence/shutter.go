package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file closes the collections themselves where the write block cannot be used: once the side has been live, or from the start
// under `fence: gateway`. Roles stop only the users whom the fence has found, behind routers that have heard. A shutter is a validator that
// refuses every insert and update, from anyone. Replay and the copy bypass it.
//
// No validator can be set on a condition. So whoever moves one looks at the
// fence again afterwards, and the leader keeps looking.

const (
	// BypassAction is the right to write past a validator.
	BypassAction = "bypassDocumentValidation"
	// shutterTime bounds a move of the shutters that the next round can finish.
	shutterTime = 3 * time.Second
	// A replica set's freeze has time for so many shutters, at about 5 ms each.
	shuttersInPause = 32
	// lockTime is how long a freeze that can kill nobody tries for the collections' locks at once.
	lockTime = 300 * time.Millisecond
	// expelAfter is how long a shutter waits for a collection before it ends the transactions in its way.
	expelAfter = 100 * time.Millisecond

	codeIndexBuilding = 12587
)

// Shutter is a validator that refuses every document.
var Shutter = store.Doc("$jsonSchema", store.Doc("title", documents.ShutterTitle, "not", store.Doc(),
	"description", "MongoDB is not the live side of this collection's migration: ask the gateway's /v1/route, and try again"))

// shutterOver keeps, beside the shutter, a validator that shows which rules are late.
func shutterOver(c *store.Collection, entry store.CatalogEntry) bson.D {
	if shape.LateRulesOf(c, entry).None() {
		return Shutter
	}
	return slices.Concat(Shutter, store.Doc("$or", entry.Options.Validator.Lookup("$or")))
}

// shutsInPause reports whether a freeze moves the shutters. Otherwise they come down as the side becomes the standby.
// A sharded collMod cannot be called off. It can wait for as long as one config server is behind, and the next waits for it.
func (s *Keeper) shutsInPause() bool { return !s.Sharded() && len(s.Tables) <= shuttersInPause }

// WantsShut reports whether the shutters should be down in this state.
func (s *Keeper) WantsShut(st *store.State) bool {
	if !st.Served || st.Block.Sole || st.In(s.Config.Migration) != nil {
		return false
	}
	if st.Step == side.Standby {
		return !s.readied(st)
	}
	return (st.Step == side.Frozen || st.Step == side.Closed) && s.shutsInPause()
}

// KeepShutters mends those of a side that is in no switch. A freeze that has just begun shuts them itself, after the roles.
func (s *Keeper) KeepShutters(ctx context.Context, st *store.State) (err error) {
	// Where no role stops anybody, nothing else closes a side that has yet to be live.
	if s.Config.GatewayFence && !st.Served && st.Step == side.Standby {
		if st, err = s.ChangeState(ctx, func(now *store.State) error {
			now.Served = now.Served || now.Step == side.Standby
			return now.In(s.Config.Migration)
		}); err != nil {
			return err
		}
	}
	if !settled(st) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shutterTime)
	defer cancel()
	v, err := s.ReadScope(ctx, store.Scope{})
	if err != nil || !settled(&v.State) {
		return err
	}
	return s.fitShuttersTo(ctx, &v.State)
}

// settled reports whether the side has shutters, and is in no switch.
func settled(st *store.State) bool {
	return st.Served && (st.Step == side.Live || st.Step == side.Standby)
}

// FitShutters moves the shutters to where the stored fence has them.
func (s *Keeper) FitShutters(ctx context.Context) error {
	v, err := s.ReadScope(ctx, store.Scope{})
	if err != nil {
		return err
	}
	return s.fitShuttersTo(ctx, &v.State)
}

func (s *Keeper) fitShuttersTo(ctx context.Context, st *store.State) error {
	shut := s.WantsShut(st)
	sent, err := s.MoveShutters(ctx, st, shut)
	if !sent {
		return err
	}
	// The commands may have come late, most likely if the caller has been told to stop.
	mended := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), store.RetryLimit)
		defer cancel()
		v, err := s.ReadScope(ctx, store.Scope{})
		if err == nil && s.WantsShut(&v.State) != shut {
			err = s.FitShutters(ctx)
		}
		mended <- err
	}()
	select {
	case failure := <-mended:
		return errors.Join(err, failure)
	case <-ctx.Done():
		return errors.Join(err, ctx.Err())
	}
}

// MoveShutters reports whether it has sent any command.
func (s *Keeper) MoveShutters(ctx context.Context, st *store.State, shut bool) (sent bool, err error) {
	// While a collMod is under way, the catalog speaks for one shard alone. On a live side the next round looks again.
	if !shut && s.Sharded() && st.Served && (st.Step != side.Live || st.Ended) {
		if st.Ended { // No builder is left to do this.
			defer s.YieldToCollMods(ctx, slices.Collect(maps.Keys(s.Tables))...)()
		}
		if err := call.Await(ctx, s.Admin, store.CollMods(s.Namespaces())); err != nil {
			return false, fmt.Errorf("wait for an earlier change of a validator: %w", err)
		}
	}
	catalog, err := s.shaper.Catalog(ctx)
	if err != nil {
		return false, err
	}
	if shut && st.Step == side.Standby && st.Bypass {
		if err := s.withoutBuilds(ctx, catalog); err != nil {
			return false, err
		}
	}
	var validators map[string]bson.D
	// Behind the write block too, replay must bypass Tidemark's validators and no others.
	if shut || st.Served && st.Step == side.Standby && WantsBlock(st) {
		if validators, err = s.readyToShut(ctx, st, catalog); err != nil {
			return false, err
		}
	}
	if !shut {
		validators = s.behindShutters(st, catalog)
	}
	if len(validators) == 0 {
		return false, nil
	}
	// Only a switch that has yet to pause, or a migration that has ended, can afford to wait for others.
	urgent := !st.Ended && st.Step != side.Standby && st.Step != side.Sealed
	if shut || urgent {
		expelling, stop := context.WithCancel(ctx)
		defer stop()
		go s.expelReaders(expelling, st, shut)
	}
	return true, s.Unblocked(ctx, store.AbandonedAfter, func() error {
		return store.InParallel(ctx, slices.Collect(maps.Keys(validators)), func(ctx context.Context, name string) (err error) {
			if shut { // A collection with an index build is left to a later round.
				_, err = store.Durably(ctx, s.DB, shape.Rules(s.NameOf(name), validators[name]))
				err = store.Ignoring(err, codeIndexBuilding)
			} else {
				err = s.unshut(ctx, name, validators[name], urgent)
			}
			if err = store.Ignoring(err, store.CodeNamespaceNotFound); err != nil {
				return fmt.Errorf("set the validator of collection %q, which waits for every open transaction on it: %w", name, err)
			}
			return nil
		})
	})
}

// unshut calls off the index builds in its way, if it is urgent. They began after the collection was shut, a moment ago.
func (s *Keeper) unshut(ctx context.Context, name string, validator bson.D, urgent bool) error {
	// An opening waits for a majority only once.
	concern := store.Doc("writeConcern", store.Doc("w", map[bool]any{true: "majority", false: 1}[s.Sharded()]))
	for {
		err := call.Lasting(call.Limited(ctx, func(ctx context.Context) error {
			return s.DB.RunCommand(ctx, append(shape.Rules(name, validator), concern...)).Err()
		}))
		if !urgent || !store.HasCode(err, codeIndexBuilding) {
			return err
		}
		indexes, err := s.BuildsUnderWay(ctx, name)
		if err == nil && len(indexes) > 0 {
			err = s.DB.RunCommand(ctx, append(store.Doc("dropIndexes", name, "index", indexes), concern...)).Err()
		}
		if err = store.Ignoring(err, store.CodeIndexNotFound); err != nil {
			return err
		}
	}
}

// withoutBuilds leaves out of a catalog the collections that cannot be shut yet, for which no round need disturb replay.
func (s *Keeper) withoutBuilds(ctx context.Context, catalog map[string]store.CatalogEntry) error {
	var mu sync.Mutex
	open := slices.DeleteFunc(slices.Collect(maps.Keys(s.Tables)), func(name string) bool {
		_, ours := catalog[name].OwnValidator()
		return !ours || catalog[name].Shut() || catalog[name].Type != "collection"
	})
	return store.InParallel(ctx, open, func(ctx context.Context, name string) error {
		indexes, err := s.BuildsUnderWay(ctx, name)
		mu.Lock()
		defer mu.Unlock()
		if len(indexes) > 0 {
			delete(catalog, name)
		}
		return err
	})
}

// behindShutters returns the validator that each shut collection has when it is open.
func (s *Keeper) behindShutters(st *store.State, catalog map[string]store.CatalogEntry) map[string]bson.D {
	level := store.RefusesSpellings
	if st.In(s.Config.Migration) == nil {
		level = store.RefusesUnfit
	} else if st.Step == side.Retired {
		level = store.RefusesNothing
	}
	validators := map[string]bson.D{}
	for name, entry := range catalog {
		if c := s.Tables[name]; entry.Shut() && c != nil {
			validators[name], _ = shape.DemandsOf(c, level, shape.LateRulesOf(c, entry)).Validator()
		} else if entry.Shut() && st.Migration == s.Config.Migration { // its table has left the plan
			validators[name] = store.Doc()
		}
	}
	return validators
}

// readyToShut has replay bypass every validator but those that someone else has made, and returns the shutters
// that are missing. There are none while Tidemark's user lacks the right, of which Check tells.
func (s *Keeper) readyToShut(ctx context.Context, st *store.State, catalog map[string]store.CatalogEntry) (map[string]bson.D, error) {
	var others []string
	missing := map[string]bson.D{}
	for _, name := range slices.Sorted(maps.Keys(s.Tables)) {
		if _, ours := catalog[name].OwnValidator(); !ours {
			others = append(others, name)
		} else if catalog[name].Type == "collection" && !catalog[name].Shut() && !st.Block.Sole {
			missing[name] = shutterOver(s.Tables[name], catalog[name])
		}
	}
	if !st.Bypass {
		if login, err := access.ReadLogin(ctx, s.Admin); err != nil || !login.Allows(s.DB.Name(), "", BypassAction) {
			return nil, err
		}
	}
	if !st.Bypass || !slices.Equal(others, st.Unbypassed) {
		if _, err := s.ChangeState(ctx, func(now *store.State) error {
			now.Bypass, now.Unbypassed = true, others
			return now.In(s.Config.Migration)
		}); err != nil {
			return nil, err
		}
	} else if len(missing) == 0 {
		return nil, nil
	}
	if st.Step == side.Standby { // No lane goes on under an earlier view.
		return missing, s.Barrier(ctx, store.AbandonedAfter)
	}
	return missing, nil
}

// shutInPause completes a freeze. It comes last, so that those who obey the roles or the tickets never meet a shutter.
func (s *Keeper) shutInPause(ctx context.Context, st *store.State) error {
	if !s.shutsInPause() || st.Block.Sole {
		return nil
	}
	if s.Config.GatewayFence {
		if held, err := s.heldByOthers(ctx); held || err != nil {
			return err
		}
	}
	return s.FitShutters(ctx)
}

// heldByOthers reports whether a long transaction may hold a collection. Where it cannot be killed, a freeze leaves all the shutters
// for later: the transaction could go on to a collection that had been shut, and keep it so after the rollback was given up.
func (s *Keeper) heldByOthers(ctx context.Context) (held bool, err error) {
	err = retry.Until(ctx, func() (bool, error) {
		if call.Probe(ctx, s.DB, slices.Collect(maps.Keys(s.Tables)), lockTime) == nil {
			return true, nil
		}
		open, err := call.Operations(ctx, s.Admin, false, openFor(lockTime))
		held = len(open) > 0
		return held, err
	})
	return held, err
}

// unshutInPause lifts the shutters, and a block that does not stand, before the stored fence moves on to Live, where plain drivers go by that.
func (s *Keeper) unshutInPause(ctx context.Context, to side.Fence, reached uint64) error {
	if s.Sharded() || !s.Config.GatewayFence {
		return nil
	}
	v, err := s.ReadScope(ctx, store.Scope{})
	if err != nil || v.In(s.Config.Migration) != nil || v.Step == side.Live || !v.Fence().Admits(to) || v.Fence().Attempt < reached {
		return err
	}
	if !v.Block.Standing {
		err = s.Unblock(ctx, &v.State)
	}
	if err != nil || !s.shutsInPause() {
		return err
	}
	_, err = s.MoveShutters(ctx, &v.State, false)
	return err
}

// expelReaders ends the transactions that a shutter waits for, until ctx ends. Every other call on the collection waits behind it.
func (s *Keeper) expelReaders(ctx context.Context, st *store.State, shut bool) {
	exists := store.Doc("$exists", true)
	queued := store.Doc("waitingForLock", true, "ns", s.Namespaces(), "$or", bson.A{store.Doc("command.collMod", exists), store.Doc("command._shardsvrCollModParticipant", exists)})
	for began := time.Now(); retry.Sleep(ctx, expelAfter) == nil; {
		if found, err := call.Commands(ctx, s.Admin, false, queued); err != nil || len(found) == 0 {
			continue
		}
		_ = s.Access(st).Expel(ctx) // the shutter stays blocked, and this tries again
		if s.Config.GatewayFence && !shut {
			s.endYoungest(ctx, openFor(time.Since(began)))
		}
	}
}

// endYoungest kills the latest of some transactions, if Tidemark's user may. MongoDB does not list what each holds,
// but one that keeps a shutter down came to it after the freeze.
func (s *Keeper) endYoungest(ctx context.Context, which bson.D) {
	open, _ := call.Operations(ctx, s.Admin, false, which)
	if len(open) == 0 {
		return
	}
	youngest := slices.MinFunc(open, func(a, b call.Operation) int { return cmp.Compare(a.Transaction.OpenMicros, b.Transaction.OpenMicros) })
	_ = call.Kill(ctx, s.Admin, store.Doc("killSessions", bson.A{youngest.Session}))
	_ = retry.Sleep(ctx, lockTime) // If that was the one, the shutter goes meanwhile.
}

// ShutterProblems asks for the right to bypass. A migration that began without it goes on with no shutters, if it accepts that.
func (s *Keeper) ShutterProblems(login access.Login, running bool) []side.Problem {
	if login.Allows(s.DB.Name(), "", BypassAction) {
		return nil
	}
	return []side.Problem{{
		Text: fmt.Sprintf("user %s lacks the privilege %s, so the validators would take values that block a rollback, and after one the writes of anyone whom the roles miss", login.Users[0], BypassAction),
		Fix:  login.Grant("tidemark_bypass_"+s.DB.Name(), fmt.Sprintf(`{resource: {db: %q, collection: ""}, actions: [%q]}`, s.DB.Name(), BypassAction)), Warning: running,
	}}
}

// BypassRisks refuses the next cutover of a migration that began without the right to bypass.
func (s *Keeper) BypassRisks(ctx context.Context) ([]side.Problem, error) {
	v, err := s.ReadScope(ctx, store.Scope{})
	if err != nil || v.In(s.Config.Migration) != nil || v.Bypass {
		return nil, err
	}
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil || len(login.Users) == 0 {
		return nil, err
	}
	risks := s.ShutterProblems(login, false)
	for i := range risks {
		risks[i].Lost = "no_bypass"
	}
	return risks, nil
}
