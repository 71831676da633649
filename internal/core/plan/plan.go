// Package plan is what the control plane knows of a migration: its Plan, which
// changes with the schema; its State, which changes with each decision; and the
// pieces of work that follow from them. It does no I/O.
package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// Plan is a migration's file and its tables.
type Plan struct {
	// Migration identifies one run of start.
	Migration string `json:"migration"`
	// Revision rises whenever Tables or the passwords change.
	Revision  uint64          `json:"revision"`
	File      spec.File       `json:"file"`
	Tables    []*record.Table `json:"tables"`
	Placement side.Placement  `json:"placement,omitzero"`
	// NamesTakeovers says that the file has to accept each record.Takeover. A migration that v0.4.0 or an earlier release began only warned of them.
	NamesTakeovers bool `json:"names_takeovers,omitempty"`
	// Partial says whether a table of the application's stays on the source: one that was left out at the start, or has left since. v0.5.0 did not note it.
	Partial *bool `json:"partial,omitempty"`
	// Settled has a record of each table that no longer follows the live side, in the order in which they came to that.
	Settled []Owned `json:"settled,omitempty"`
	// Stores has the other targets that those name, latest first.
	Stores []Store `json:"stores,omitempty"`
	// Past has the cluster's latest migrations before this one, oldest first.
	Past []Past `json:"past,omitempty"`
	// PastRead says that Past and what is Closed have been read from the databases.
	PastRead bool `json:"past_read,omitempty"`
	// TargetPlace, if set, is the place that the target has kept from earlier migrations, and with it the evidence of what it holds.
	TargetPlace string `json:"target_place,omitempty"`
	// Bans bound the gateways on the target. They come from the source for the tables that move under `fence: gateway`, and pass from wave to wave.
	Bans side.Bans `json:"bans,omitempty"`
	// Quiet has the latest run of revisions that the sides do not hear of.
	Quiet QuietRevisions `json:"quiet,omitzero"`
}

// QuietRevisions changed only passwords, rights, or what the proof covers. A record that loses them is not behind, since it will compare those rows again.
type QuietRevisions struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// KeepNextQuiet makes the next revision one of them.
func (p *Plan) KeepNextQuiet() {
	p.Quiet = QuietRevisions{After: p.sidesRevision(), Through: p.Revision + 1}
}

func (p *Plan) sidesRevision() uint64 {
	if p.Revision == p.Quiet.Through {
		return p.Quiet.After
	}
	return p.Revision
}

// Matches reports whether this is the plan that a state was decided under.
func (p *Plan) Matches(state *State) bool {
	return p.Migration == state.Migration && p.Revision == state.PlanRevision
}

// KnowsPast reports whether Past and Closed can be relied on. v0.3.0 noted neither.
func (p *Plan) KnowsPast() bool { return p.NamesTakeovers || p.PastRead || len(p.Past) > 0 }

// Config returns what opens one side.
func (p *Plan) Config(role side.Role) side.Config {
	endpoint, place, movedUsers := p.File.Source, Place(p.Migration, role), map[string][]string(nil)
	if role == side.Target {
		endpoint, place, movedUsers = p.File.Target, cmp.Or(p.TargetPlace, place), p.movedUsers()
	}
	return side.Config{
		URL: endpoint.URL, AppUsers: endpoint.AppUsers, MovedUsers: movedUsers, Readers: endpoint.Readers, GatewayFence: endpoint.GatewayFence, Declared: endpoint.Collections,
		Migration: p.Migration, Tables: p.Tables, Excluded: p.File.ExcludeTables, Accepted: p.File.AcceptLost, PlanRevision: p.sidesRevision(), Placement: p.Placement, Place: place,
	}
}

// Place returns the side.Config.Place of one side of a migration.
func Place(migration string, role side.Role) string {
	return fmt.Sprintf("the %s of migration %s", role, migration)
}

// Sides is a plan with both of its sides open.
type Sides struct {
	*Plan
	Source, Target  side.Side
	byName, members map[string]*record.Table
}

// ErrOpenTarget begins the error of an Open that has failed for the target alone.
var ErrOpenTarget = errors.New("open the target")

// Open opens both sides.
func (p *Plan) Open(ctx context.Context, open side.Opener) (*Sides, error) {
	source, err := open(ctx, p.Config(side.Source))
	if err != nil {
		return nil, fmt.Errorf("open the source: %w", err)
	}
	target, err := open(ctx, p.Config(side.Target))
	if err != nil {
		source.Close()
		return nil, fmt.Errorf("%w: %w", ErrOpenTarget, err)
	}
	return p.With(source, target), nil
}

// With returns the plan with sides that have been opened for it. One that is not needed may be zero.
func (p *Plan) With(source, target side.Side) *Sides {
	s := &Sides{Plan: p, Source: source, Target: target, byName: map[string]*record.Table{}, members: map[string]*record.Table{}}
	for _, t := range record.WithEmbedded(p.Tables) {
		s.members[t.Name] = t
	}
	for _, t := range p.Tables {
		s.byName[t.Name] = t
	}
	return s
}

// Side returns the side in a role.
func (s *Sides) Side(role side.Role) side.Side {
	if role == side.Source {
		return s.Source
	}
	return s.Target
}

// Table returns the named table, or nil.
func (s *Sides) Table(name string) *record.Table { return s.byName[name] }

// Member is Table, but also finds a table that is embedded.
func (s *Sides) Member(name string) *record.Table { return s.members[name] }

// Direction returns the sides as they stand while live is live.
func (s *Sides) Direction(live side.Role) Direction {
	return Direction{Live: s.Side(live), Standby: s.Side(live.Other()), plan: s.Plan}
}

// Close closes both sides.
func (s *Sides) Close() {
	s.Source.Close()
	s.Target.Close()
}
