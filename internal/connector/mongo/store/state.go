package store

import (
	"context"
	"errors"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/routers"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// StateID is the id of the state's document.
	StateID = "state"
	// FormatVersion covers all that the package stores.
	FormatVersion = 1
)

// State is the database's record of its latest migration. Counters are stored
// as int64, which BSON has, and keep their bits.
type State struct {
	Format int `bson:"format"`
	// Revision starts at random and rises with every change. It is zero while nothing is stored.
	Revision  int64          `bson:"revision"`
	Migration string         `bson:"migration"`
	Attempt   int64          `bson:"attempt"`
	Step      side.FenceStep `bson:"step"`
	// Plan is the latest revision of the plan that anyone has worked under. No work under one before PlanAlone can commit.
	Plan      int64 `bson:"plan"`
	PlanAlone int64 `bson:"planAlone"`
	// Prepared and Ended say that Prepare has finished and that Retire has begun.
	Prepared bool `bson:"prepared"`
	Ended    bool `bson:"ended"`
	// Access is the most that the application may still be able to do.
	Access access.Level `bson:"access"`
	// Quiet says that no write of replay or of the copy can be under way.
	Quiet bool `bson:"quiet"`
	// Granted says that the roles of a Live fence are in place.
	Granted bool `bson:"granted"`
	// Untold are the routers that have yet to hear of that.
	Untold []string `bson:"untold,omitempty"`
	// Routers has what each called itself at that time, since one that is down cannot tell a later leader.
	Routers []routers.Alias `bson:"routers,omitempty"`
	// Lent says that users may have been lent their own roles.
	Lent bool `bson:"lent,omitempty"`
	// Served says that the collections are shut while the side is closed: from its first freeze on, or under `fence: gateway` from the start.
	Served bool `bson:"served,omitempty"`
	// Block is MongoDB's write block, which outlasts a migration if it comes late.
	Block WriteBlock `bson:"block"`
	// Asked says that the migration began under a release that has the fence's risks accepted by name.
	Asked bool `bson:"asked,omitempty"`
	// Bypass has replay and the copy bypass the validators, but for those of the Unbypassed collections.
	Bypass     bool     `bson:"bypass,omitempty"`
	Unbypassed []string `bson:"unbypassed,omitempty"`
	// ExactFrom, unless zero, is a commit after which updates are replayed, and so need their own documents.
	ExactFrom int64 `bson:"exactFrom"`
	// Collections are those whose content is Tidemark's to replace.
	Collections names `bson:"collections"`
	// Left are those of them that an earlier release has taken over from an aborted migration, until they are shelved.
	Left []string `bson:"left,omitempty"`
	// Departed are those of them that the latest Reshape had no table for, and that are not Left.
	Departed []string `bson:"departed,omitempty"`
	// Unplanned are those of them that the revision in Plan has no table for. A Reshape is for one that may never be stored.
	Unplanned []string `bson:"unplanned,omitempty"`
	// Released are those that the application has been given since.
	Released []string `bson:"released,omitempty"`
	// Unused are those that earlier migrations have released. While one is empty, it is nobody's data.
	Unused []string `bson:"unused,omitempty"`
	// Copies has UUID/NAME for each collection as it was at its abort.
	Copies names `bson:"copies,omitempty"`
	// Shelving says that Copies has this migration's own, and Shelved that no copy is left under its name.
	Shelving bool `bson:"shelving,omitempty"`
	Shelved  bool `bson:"shelved,omitempty"`
	// Dropping has the sources of the placeholders whose drops may be on their way.
	Dropping []string `bson:"dropping,omitempty"`
	// Displaced has the names from which this migration has taken a placeholder. Each gets one again if it is aborted, or fails to start.
	Displaced []string `bson:"displaced,omitempty"`
	// Private says which names the collections have, unless Trading says that some have the others.
	Private bool `bson:"private,omitempty"`
	Trading bool `bson:"trading,omitempty"`
	// Users has the roles that the fence has taken from each user.
	Users []access.User `bson:"users"`
	// Past names the earlier migrations, which must not be prepared again.
	Past []string `bson:"past"`
}

// names is a list that is cheap to decode, since each of the gateway's transactions reads it.
type names []string

// UnmarshalBSONValue implements bson.ValueUnmarshaler.
func (n *names) UnmarshalBSONValue(kind byte, data []byte) error {
	if *n = nil; bson.Type(kind) == bson.TypeNull {
		return nil
	}
	values, err := bson.RawArray(data).Values()
	*n = make(names, len(values))
	for i, value := range values {
		var ok bool
		if (*n)[i], ok = value.StringValueOK(); !ok {
			return fmt.Errorf("%w: a collection's name", record.ErrMalformed)
		}
	}
	return err
}

// Fence returns the fence that the state holds.
func (st *State) Fence() side.Fence { return side.Fence{Attempt: uint64(st.Attempt), Step: st.Step} }

// Knows fails unless the state holds the migration's fence.
func (st *State) Knows(migration string) error {
	if st.Revision == 0 || st.Migration != migration || st.HasReleased() {
		return side.ErrNotPrepared
	}
	return nil
}

// HasReleased reports whether the migration has ended and left the side to the application.
func (st *State) HasReleased() bool { return st.Ended && st.Step == side.Live }

// Closed lists the collections that are behind the fence, or will be again if the migration rolls back.
func (st *State) Closed() []string {
	if st.HasReleased() {
		return st.Left
	}
	return st.Collections
}

// In fails unless the migration is under way here.
func (st *State) In(migration string) error {
	if err := st.Knows(migration); err != nil || !st.Ended {
		return err
	}
	return &side.FencedError{Fence: st.Fence()}
}

// StandingBy fails unless the migration may write rows.
func (st *State) StandingBy(migration string) error {
	if err := st.In(migration); err != nil || st.Step == side.Standby {
		return err
	}
	return &side.FencedError{Fence: st.Fence()}
}

// Gate is a stored side.Gate. Done says that its step's work has been done.
type Gate struct {
	Generation int64         `bson:"generation"`
	Step       side.GateStep `bson:"step"`
	Done       bool          `bson:"done"`
}

// At returns the gate as the core knows it.
func (g Gate) At() side.Gate { return side.Gate{Generation: uint64(g.Generation), Step: g.Step} }

// Marking reports whether a load may yet commit, so that replay must leave markers.
func (g Gate) Marking() bool { return g.Step == side.GateOpen || g.Step == side.GateClosed && !g.Done }

// Clean reports whether the table's copy has ended and its markers are gone.
func (g Gate) Clean() bool { return g.Step == side.GateClean && g.Done }

// ID returns the id of one of the migration's documents in the control collection.
func (s *Store) ID(kind, name string) string { return s.Config.Migration + "/" + kind + "/" + name }

// ChangeState stores what change makes of the state, unless it fails, as it must
// if none is stored. It calls change again if another process got there first.
func (s *Store) ChangeState(ctx context.Context, change func(*State) error) (*State, error) {
	return s.ChangeStateIn(ctx, s.Control, change)
}

// ChangeStateIn is changeState under the write concern that control has.
func (s *Store) ChangeStateIn(ctx context.Context, control *mongo.Collection, change func(*State) error) (*State, error) {
	// The write proves a plain read right. A refusal needs the read that proves itself.
	for look, proven := s.ReadView, false; ; {
		v, err := look(ctx)
		if err != nil {
			return nil, err
		}
		st, read := &v.State, v.Revision
		if err := change(st); err != nil && proven {
			return nil, err
		} else if err != nil {
			look, proven = s.View, true
			continue
		}
		st.Format, st.Revision = FormatVersion, read+1
		result, err := control.ReplaceOne(ctx, Doc("_id", StateID, "revision", read), st)
		if err != nil {
			return nil, err
		}
		if result.MatchedCount == 1 {
			return st, nil
		}
	}
}

// WriteBlock is what the state knows of the block.
type WriteBlock struct {
	// Sole says that the migration had the cluster to itself at the last look, and Tidemark the rights.
	Sole bool `bson:"sole"`
	// Standing says that it stays on while the side is live. A migration that an earlier release began lifts it then, for its plain drivers.
	Standing bool `bson:"standing,omitempty"`
	// Sent counts the commands that set it, and Answered those that can no longer come late.
	// Lifted is what Answered was before the latest lifting.
	Sent     int64 `bson:"sent"`
	Answered int64 `bson:"answered"`
	Lifted   int64 `bson:"lifted"`
}

// Ours reports whether a block of Tidemark's may be on, or on its way. Any other is left alone.
func (b WriteBlock) Ours() bool { return b.Sent > b.Lifted }

// NoteLifted records that the requests for the block up to undone have been lifted.
func (b *WriteBlock) NoteLifted(undone int64) { b.Lifted = max(b.Lifted, min(undone, b.Answered)) }

// At fails unless the migration is under way at this fence.
func (st *State) At(migration string, fence side.Fence) error {
	if err := st.In(migration); err != nil || st.Fence() == fence {
		return err
	}
	return &side.FencedError{Fence: st.Fence()}
}

// ErrGateMoved ends a step's work that another caller has finished.
var ErrGateMoved = errors.New("the gate has moved on")
