package mongo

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
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file closes the collections themselves where the write block cannot be used: once the side has been live, or from the start
// under `fence: gateway`. Roles stop only the users whom the fence has found, behind routers that have heard. A shutter is a validator that
// refuses every insert and update, from anyone. Replay and the copy bypass it.
//
// No validator can be set on a condition. So whoever moves one looks at the
// fence again afterwards, and the leader keeps looking.

const (
	bypassAction = "bypassDocumentValidation"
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

var shutter = doc("$jsonSchema", doc("title", documents.ShutterTitle, "not", doc(),
	"description", "MongoDB is not the live side of this collection's migration: ask the gateway's /v1/route, and try again"))

// shutterOver keeps, beside the shutter, a validator that shows which rules are late.
func (c *collection) shutterOver(entry catalogEntry) bson.D {
	if c.lateRules(entry).none() {
		return shutter
	}
	return slices.Concat(shutter, doc("$or", entry.Options.Validator.Lookup("$or")))
}

func (e catalogEntry) shut() bool {
	title, _ := e.Options.Validator.Lookup("$jsonSchema", "title").StringValueOK()
	return title == documents.ShutterTitle
}

// shutsInPause reports whether a freeze moves the shutters. Otherwise they come down as the side becomes the standby.
// A sharded collMod cannot be called off. It can wait for as long as one config server is behind, and the next waits for it.
func (f *fence) shutsInPause() bool { return !f.sharded() && len(f.tables) <= shuttersInPause }

func (f *fence) wantsShut(st *state) bool {
	if !st.Served || st.Block.Sole || st.in(f.config.Migration) != nil {
		return false
	}
	if st.Step == side.Standby {
		return !f.readied(st)
	}
	return (st.Step == side.Frozen || st.Step == side.Closed) && f.shutsInPause()
}

// ajar runs the work that readies a cutover, with the shutters up from then on.
func (s *Side) ajar(ctx context.Context, work func() error) error {
	return s.fence.readying(ctx, func() error {
		if err := s.fence.fitShutters(ctx); err != nil {
			return err
		}
		if err := s.releaseDeparted(ctx); err != nil {
			return err
		}
		return work()
	})
}

// keepShutters mends those of a side that is in no switch. A freeze that has just begun shuts them itself, after the roles.
func (f *fence) keepShutters(ctx context.Context, st *state) (err error) {
	// Where no role stops anybody, nothing else closes a side that has yet to be live.
	if f.config.GatewayFence && !st.Served && st.Step == side.Standby {
		if st, err = f.changeState(ctx, func(now *state) error {
			now.Served = now.Served || now.Step == side.Standby
			return now.in(f.config.Migration)
		}); err != nil {
			return err
		}
	}
	if !st.settled() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shutterTime)
	defer cancel()
	v, err := f.readScope(ctx, scope{})
	if err != nil || !v.settled() {
		return err
	}
	return f.fitShuttersTo(ctx, &v.state)
}

// settled reports whether the side has shutters, and is in no switch.
func (st *state) settled() bool {
	return st.Served && (st.Step == side.Live || st.Step == side.Standby)
}

// fitShutters moves the shutters to where the stored fence has them.
func (f *fence) fitShutters(ctx context.Context) error {
	v, err := f.readScope(ctx, scope{})
	if err != nil {
		return err
	}
	return f.fitShuttersTo(ctx, &v.state)
}

func (f *fence) fitShuttersTo(ctx context.Context, st *state) error {
	shut := f.wantsShut(st)
	sent, err := f.moveShutters(ctx, st, shut)
	if !sent {
		return err
	}
	// The commands may have come late, most likely if the caller has been told to stop.
	mended := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retryLimit)
		defer cancel()
		v, err := f.readScope(ctx, scope{})
		if err == nil && f.wantsShut(&v.state) != shut {
			err = f.fitShutters(ctx)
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

// moveShutters reports whether it has sent any command.
func (f *fence) moveShutters(ctx context.Context, st *state, shut bool) (sent bool, err error) {
	// While a collMod is under way, the catalog speaks for one shard alone. On a live side the next round looks again.
	if !shut && f.sharded() && st.Served && (st.Step != side.Live || st.Ended) {
		if st.Ended { // No builder is left to do this.
			defer f.yieldToCollMods(ctx, slices.Collect(maps.Keys(f.tables))...)()
		}
		if err := call.Await(ctx, f.admin, collMods(f.namespaces())); err != nil {
			return false, fmt.Errorf("wait for an earlier change of a validator: %w", err)
		}
	}
	catalog, err := f.catalog(ctx)
	if err != nil {
		return false, err
	}
	if shut && st.Step == side.Standby && st.Bypass {
		if err := f.withoutBuilds(ctx, catalog); err != nil {
			return false, err
		}
	}
	var validators map[string]bson.D
	// Behind the write block too, replay must bypass Tidemark's validators and no others.
	if shut || st.Served && st.Step == side.Standby && st.wantsBlock() {
		if validators, err = f.readyToShut(ctx, st, catalog); err != nil {
			return false, err
		}
	}
	if !shut {
		validators = f.behindShutters(st, catalog)
	}
	if len(validators) == 0 {
		return false, nil
	}
	// Only a switch that has yet to pause, or a migration that has ended, can afford to wait for others.
	urgent := !st.Ended && st.Step != side.Standby && st.Step != side.Sealed
	if shut || urgent {
		expelling, stop := context.WithCancel(ctx)
		defer stop()
		go f.expelReaders(expelling, st, shut)
	}
	return true, f.unblocked(ctx, abandonedAfter, func() error {
		return inParallel(ctx, slices.Collect(maps.Keys(validators)), func(ctx context.Context, name string) (err error) {
			if shut { // A collection with an index build is left to a later round.
				_, err = durably(ctx, f.db, rules(name, validators[name]))
				err = ignoring(err, codeIndexBuilding)
			} else {
				err = f.unshut(ctx, name, validators[name], urgent)
			}
			if err = ignoring(err, codeNamespaceNotFound); err != nil {
				return fmt.Errorf("set the validator of collection %q, which waits for every open transaction on it: %w", name, err)
			}
			return nil
		})
	})
}

// unshut calls off the index builds in its way, if it is urgent. They began after the collection was shut, a moment ago.
func (f *fence) unshut(ctx context.Context, name string, validator bson.D, urgent bool) error {
	// An opening waits for a majority only once.
	concern := doc("writeConcern", doc("w", map[bool]any{true: "majority", false: 1}[f.sharded()]))
	for {
		err := call.Lasting(call.Limited(ctx, func(ctx context.Context) error {
			return f.db.RunCommand(ctx, append(rules(name, validator), concern...)).Err()
		}))
		if !urgent || !hasCode(err, codeIndexBuilding) {
			return err
		}
		indexes, err := f.building(ctx, name)
		if err == nil && len(indexes) > 0 {
			err = f.db.RunCommand(ctx, append(doc("dropIndexes", name, "index", indexes), concern...)).Err()
		}
		if err = ignoring(err, codeIndexNotFound); err != nil {
			return err
		}
	}
}

// withoutBuilds leaves out of a catalog the collections that cannot be shut yet, for which no round need disturb replay.
func (f *fence) withoutBuilds(ctx context.Context, catalog map[string]catalogEntry) error {
	var mu sync.Mutex
	open := slices.DeleteFunc(slices.Collect(maps.Keys(f.tables)), func(name string) bool {
		_, ours := catalog[name].validator()
		return !ours || catalog[name].shut() || catalog[name].Type != "collection"
	})
	return inParallel(ctx, open, func(ctx context.Context, name string) error {
		indexes, err := f.building(ctx, name)
		mu.Lock()
		defer mu.Unlock()
		if len(indexes) > 0 {
			delete(catalog, name)
		}
		return err
	})
}

// behindShutters returns the validator that each shut collection has when it is open.
func (f *fence) behindShutters(st *state, catalog map[string]catalogEntry) map[string]bson.D {
	level := refusesSpellings
	if st.in(f.config.Migration) == nil {
		level = refusesUnfit
	} else if st.Step == side.Retired {
		level = refusesNothing
	}
	validators := map[string]bson.D{}
	for name, entry := range catalog {
		if c := f.tables[name]; entry.shut() && c != nil {
			validators[name], _ = c.demands(level, c.lateRules(entry)).validator()
		} else if entry.shut() && st.Migration == f.config.Migration { // its table has left the plan
			validators[name] = doc()
		}
	}
	return validators
}

// readyToShut has replay bypass every validator but those that someone else has made, and returns the shutters
// that are missing. There are none while Tidemark's user lacks the right, of which Check tells.
func (f *fence) readyToShut(ctx context.Context, st *state, catalog map[string]catalogEntry) (map[string]bson.D, error) {
	var others []string
	missing := map[string]bson.D{}
	for _, name := range slices.Sorted(maps.Keys(f.tables)) {
		if _, ours := catalog[name].validator(); !ours {
			others = append(others, name)
		} else if catalog[name].Type == "collection" && !catalog[name].shut() && !st.Block.Sole {
			missing[name] = f.tables[name].shutterOver(catalog[name])
		}
	}
	if !st.Bypass {
		if login, err := access.ReadLogin(ctx, f.admin); err != nil || !login.Allows(f.db.Name(), "", bypassAction) {
			return nil, err
		}
	}
	if !st.Bypass || !slices.Equal(others, st.Unbypassed) {
		if _, err := f.changeState(ctx, func(now *state) error {
			now.Bypass, now.Unbypassed = true, others
			return now.in(f.config.Migration)
		}); err != nil {
			return nil, err
		}
	} else if len(missing) == 0 {
		return nil, nil
	}
	if st.Step == side.Standby { // No lane goes on under an earlier view.
		return missing, f.barrier(ctx, abandonedAfter)
	}
	return missing, nil
}

// bypassing returns the context for the writes of replay or of the copy.
func (st *state) bypassing(ctx context.Context) context.Context {
	if !st.Bypass {
		return ctx
	}
	return documents.Bypassing(ctx, st.Unbypassed)
}

// shutInPause completes a freeze. It comes last, so that those who obey the roles or the tickets never meet a shutter.
func (f *fence) shutInPause(ctx context.Context, st *state) error {
	if !f.shutsInPause() || st.Block.Sole {
		return nil
	}
	if f.config.GatewayFence {
		if held, err := f.heldByOthers(ctx); held || err != nil {
			return err
		}
	}
	return f.fitShutters(ctx)
}

// heldByOthers reports whether a long transaction may hold a collection. Where it cannot be killed, a freeze leaves all the shutters
// for later: the transaction could go on to a collection that had been shut, and keep it so after the rollback was given up.
func (f *fence) heldByOthers(ctx context.Context) (held bool, err error) {
	err = retry.Until(ctx, func() (bool, error) {
		if call.Probe(ctx, f.db, slices.Collect(maps.Keys(f.tables)), lockTime) == nil {
			return true, nil
		}
		open, err := call.Operations(ctx, f.admin, false, openFor(lockTime))
		held = len(open) > 0
		return held, err
	})
	return held, err
}

// unshutInPause lifts the shutters, and a block that does not stand, before the stored fence moves on to Live, where plain drivers go by that.
func (f *fence) unshutInPause(ctx context.Context, to side.Fence, reached uint64) error {
	if f.sharded() || !f.config.GatewayFence {
		return nil
	}
	v, err := f.readScope(ctx, scope{})
	if err != nil || v.in(f.config.Migration) != nil || v.Step == side.Live || !v.fence().Admits(to) || v.fence().Attempt < reached {
		return err
	}
	if !v.Block.Standing {
		err = f.unblock(ctx, &v.state)
	}
	if err != nil || !f.shutsInPause() {
		return err
	}
	_, err = f.moveShutters(ctx, &v.state, false)
	return err
}

// expelReaders ends the transactions that a shutter waits for, until ctx ends. Every other call on the collection waits behind it.
func (f *fence) expelReaders(ctx context.Context, st *state, shut bool) {
	exists := doc("$exists", true)
	queued := doc("waitingForLock", true, "ns", f.namespaces(), "$or", bson.A{doc("command.collMod", exists), doc("command._shardsvrCollModParticipant", exists)})
	for began := time.Now(); retry.Sleep(ctx, expelAfter) == nil; {
		if found, err := call.Commands(ctx, f.admin, false, queued); err != nil || len(found) == 0 {
			continue
		}
		_ = f.access(st).Expel(ctx) // the shutter stays blocked, and this tries again
		if f.config.GatewayFence && !shut {
			f.endYoungest(ctx, openFor(time.Since(began)))
		}
	}
}

// endYoungest kills the latest of some transactions, if Tidemark's user may. MongoDB does not list what each holds,
// but one that keeps a shutter down came to it after the freeze.
func (f *fence) endYoungest(ctx context.Context, which bson.D) {
	open, _ := call.Operations(ctx, f.admin, false, which)
	if len(open) == 0 {
		return
	}
	youngest := slices.MinFunc(open, func(a, b call.Operation) int { return cmp.Compare(a.Transaction.OpenMicros, b.Transaction.OpenMicros) })
	_ = call.Kill(ctx, f.admin, doc("killSessions", bson.A{youngest.Session}))
	_ = retry.Sleep(ctx, lockTime) // If that was the one, the shutter goes meanwhile.
}

// namespaces matches those of the database.
func (d *database) namespaces() bson.D { return doc("$gte", d.db.Name()+".", "$lt", d.db.Name()+"/") }

// shutterProblems asks for the right to bypass. A migration that began without it goes on with no shutters, if it accepts that.
func (f *fence) shutterProblems(login access.Login, running bool) []side.Problem {
	if login.Allows(f.db.Name(), "", bypassAction) {
		return nil
	}
	return []side.Problem{{
		Text: fmt.Sprintf("user %s lacks the privilege %s, so the validators would take values that block a rollback, and after one the writes of anyone whom the roles miss", login.Users[0], bypassAction),
		Fix:  login.Grant("tidemark_bypass_"+f.db.Name(), fmt.Sprintf(`{resource: {db: %q, collection: ""}, actions: [%q]}`, f.db.Name(), bypassAction)), Warning: running,
	}}
}

// bypassRisks refuses the next cutover of a migration that began without the right to bypass.
func (f *fence) bypassRisks(ctx context.Context) ([]side.Problem, error) {
	v, err := f.readScope(ctx, scope{})
	if err != nil || v.in(f.config.Migration) != nil || v.Bypass {
		return nil, err
	}
	login, err := access.ReadLogin(ctx, f.admin)
	if err != nil || len(login.Users) == 0 {
		return nil, err
	}
	risks := f.shutterProblems(login, false)
	for i := range risks {
		risks[i].Lost = "no_bypass"
	}
	return risks, nil
}
