// Package access opens and closes a MongoDB database's migrated collections to
// its users, through their roles.
//
// MongoDB can grant but not deny. So a user holds a gated role, which reaches no
// migrated collection until the fence puts an opening inside it:
//
//	ROLE                                           the operator's, and held
//	tidemark_grants.ROLE                           the operator's, held by nobody: what ROLE may do in the migrated collections
//	tidemark_fence.gate.ROLE                       the same, on each of them by name
//	tidemark_fence.reads.tidemark_fence.gate.ROLE  held by readers: the gate's reads
//	tidemark_fence.MIGRATION.ATTEMPT.LEVEL.RANDOM  inherited by ROLE while open: the gate, or its reads
//
// Anyone may be granted another role at any time. So every user but Tidemark's own and the
// administrators gives up each role of the database that reaches a migrated
// collection by itself, and holds a stand-in for it:
//
//	tidemark_fence.for.ROLE                        the role's rights to everything else
//	tidemark_fence.restriction.HASH                inherited: where the role may log in from
//	tidemark_fence.MIGRATION.ATTEMPT.LEVEL.RANDOM  inherited while open: the role's reads, or all of it
//	tidemark_fence.reads.ROLE                      held by readers as well: the role's reads
//	tidemark_fence.lent.ROLE                       held with ROLE itself while the side is live, so that a revoke shows
//	tidemark_fence.MIGRATION.witness.DIGESTS       held by nobody: who is owed a role, and that it has not been dropped
//
// The stand-ins that a user holds say what it is owed. A switch costs commands
// for each distinct role, however many users there are.
//
// # Late callers
//
// Role commands take no part in transactions. So a role that opens the side has
// a name that is never used again, and is granted only if the stored fence still
// stands after the role was made. Closing moves the stored fence and then drops
// the role, so a late grant fails.
package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/routers"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Level is what the users may do with the migrated collections.
type Level int

// The levels. Their numbers are stored.
const (
	None Level = iota
	Read
	Write
)

// At returns the level of a fence's step. Behind routers a freeze stops reads too, since
// a second change of roles would need the config servers again while writes are held.
func At(step side.FenceStep, behind routers.Set) Level {
	switch {
	case step == side.Live:
		return Write
	case step == side.Frozen && len(behind) == 0:
		return Read
	default:
		return None
	}
}

// Openings are those that the attempts up to and including Last gave beyond a level.
type Openings struct {
	Last   uint64
	Beyond Level
}

func (which Openings) match(o opening) bool { return o.attempt <= which.Last && o.level > which.Beyond }

// Fence is one database's stored fence, as a caller has read it.
type Fence struct {
	DB      *mongo.Database
	Routers routers.Set
	Added   *routers.Finder
	Aliases []routers.Alias
	// Config gives the migration and the users that its file names.
	Config  side.Config
	Attempt uint64
	// Opened says that the fence is Live, and that Open has returned for it. Until then it is Opening.
	Opened, Opening bool
	// Finished says that the migration has ended with this side live.
	Finished bool
	// Lending says that the users may also hold their own roles.
	Lending bool
	// Lent says that a loan may ever have been made. ConfirmLoan stores that, and is otherwise Confirm.
	Lent        bool
	ConfirmLoan func(context.Context) error
	// Stale matches the openings that a closing has dropped. Only a restore brings one back.
	Stale Openings
	// Collections are those that the fence covers.
	Collections []string
	// Doubt is how long a closing gives the transaction of one who cannot write now,
	// to end or to be shown to hold no covered collection. It is then killed.
	Doubt time.Duration
	// OwnSessions matches the ids of the sessions whose transactions obey the stored fence.
	OwnSessions bson.D
	// Recorded has the roles that each user is owed, and Record replaces it. It is for
	// lifting the fence by hand, for a stand-in that has been dropped, and for the users that an earlier release fenced.
	Recorded []User
	Record   func(context.Context, []User) error
	// Confirm fails unless all this is still what is stored.
	Confirm func(context.Context) error
}

func (f Fence) admin() *mongo.Database { return f.DB.Client().Database("admin") }

// Keep brings under the fence whoever has been given a role since the last
// call, has each gate and stand-in follow its role, and drops the openings that should be gone.
// It reports whether it changed a user, or made or dropped an opening. No user's rights to other collections lapse meanwhile.
func (f Fence) Keep(ctx context.Context) (changed bool, err error) {
	s, mended, err := f.surveyToSettle(ctx, (*survey).followGates)
	if err == nil {
		changed, err = s.settle(ctx)
	}
	if changed = changed || mended; err != nil {
		return changed, err
	}
	// The stand-ins now have the rights that a finished migration's openings gave.
	if stale := slices.Concat(s.roles.openings(f.Config.Migration, f.Stale.match), s.roles.othersOpenings(f.Config.Migration), f.spareOpenings(s.roles)); len(stale) > 0 {
		// If the fence still stands, none of them is a later migration's.
		if err := f.Confirm(ctx); err != nil {
			return changed, err
		}
		if changed, err = true, f.dropRoles(ctx, stale); err != nil {
			return changed, err
		}
	}
	return changed, s.record(ctx)
}

// Open gives every gated role and stand-in its rights to the migration's collections. The routers have yet to be told.
func (f Fence) Open(ctx context.Context) error {
	roles, err := f.localRoles(ctx)
	if err != nil {
		return err
	}
	return f.open(ctx, roles, f.unopened(roles, roles.opened()))
}

// Close takes away what the attempts up to and including last gave beyond a
// level. If writes were possible until now, it also ends those under way. It
// fails if someone who can write is beyond its reach.
//
// The application feels nothing until the first role is dropped, and no config
// server is needed once the routers have heard. Nothing else may come between the two.
func (f Fence) Close(ctx context.Context, to Level, last uint64, writing bool) error {
	s, err := f.surveyToClose(ctx)
	if err != nil {
		return err
	}
	openings := s.roles.openings(f.Config.Migration, Openings{last, to}.match)
	// If the fence still stands, a later attempt's came of a record that has been edited or restored.
	if later := s.roles.openings(f.Config.Migration, func(o opening) bool { return o.attempt > last }); len(later) > 0 {
		if err := f.Confirm(ctx); err == nil {
			openings = append(openings, later...)
		} else if _, moved := errors.AsType[*side.FencedError](err); !moved {
			return err
		}
	}
	if err := f.dropRoles(ctx, openings); err != nil {
		return err
	}
	down := slices.DeleteFunc(slices.Clone(f.Routers), func(r routers.Router) bool { return slices.Contains(s.Routers, r) })
	s.Routers = append(s.Routers, down.Listening(ctx)...) // One may have started meanwhile.
	if err := s.Routers.Refresh(ctx, Logins(s.taken())...); err != nil || !writing {
		return err
	}
	if err := s.quiesce(ctx); err != nil {
		return err
	}
	return call.Refusal(s.beyondReach(true))
}

// surveyToClose also checks that every running router answers, and brings new users under the fence.
func (f Fence) surveyToClose(ctx context.Context) (s *survey, err error) {
	group, looking := errgroup.WithContext(ctx)
	var running routers.Set
	group.Go(func() (err error) {
		var problems []side.Problem
		running, problems, err = f.Added.Running(looking, f.Routers, f.Aliases...)
		return cmp.Or(err, call.Refusal(problems))
	})
	group.Go(func() (err error) {
		if err = f.stopLending(looking); err != nil {
			return err
		}
		s, _, err = f.surveyToSettle(looking)
		return err
	})
	if err = group.Wait(); err != nil {
		return nil, err
	}
	if s.Routers = running; len(s.swaps()) > 0 {
		_, err = s.settle(ctx)
	}
	return s, err
}

// RefuseNewcomers fails if anyone has been given a right to write since a closing.
func (f Fence) RefuseNewcomers(ctx context.Context) error {
	s, err := f.survey(ctx)
	if err != nil {
		return err
	}
	for _, user := range s.users {
		if s.fenced(user) && s.reaches(s.roles.privileges(s.held(user)), writeActions) {
			return fmt.Errorf("user %s was given the right to write after the freeze. Try again, and make no user and grant no role meanwhile", user.Name)
		}
	}
	return call.Refusal(s.beyondReach(true))
}

// Release gives the users their own roles back, and drops Tidemark's. The gated roles keep their gates' rights if the fence is Finished.
func (f Fence) Release(ctx context.Context) error {
	s, err := f.survey(ctx)
	if err == nil && f.Finished {
		err = s.bequeath(ctx)
	}
	if err != nil {
		return err
	}
	for _, user := range s.users {
		if err := f.changeUser(ctx, "revokeRolesFromUser", user.Name, s.forfeited(user)); err != nil {
			return err
		}
		if err := f.changeUser(ctx, "grantRolesToUser", user.Name, s.owed(user)); err != nil {
			return err
		}
	}
	// The notes go first. One that outlasted its stand-in would pass for a revoke, if this were cut off and made again.
	for _, names := range [][]string{s.notes(), s.roles.ours()} {
		if err := f.dropRoles(ctx, names); err != nil {
			return err
		}
	}
	f.Routers.Reopen(ctx)
	return nil
}
