package serve

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var errNoUsers = fmt.Errorf("%w: none of app_users exists", side.ErrForbidden)

// actionsOf has the actions that the application would need for each op.
var actionsOf = [...][]string{
	record.Get: {"find"}, record.Put: {"insert", "update"}, record.Insert: {"insert"},
	record.Update: {"find", "update"}, record.Add: {"find", "update"}, record.Delete: {"remove"},
}

// knownRights is what decides whether the application could do what it asks of the gateway.
type knownRights struct {
	// A survey reads all the users and roles, and holdings only those that the last one found to matter.
	surveys, holdings SharedReading[*access.Holdings]
	blocks            SharedReading[blockSighting]
	// readers counts the batches under way that only read.
	readers atomic.Int64
}

// Ping implements side.Pinger.
func (s *Server) Ping(ctx context.Context) error {
	_, err := s.Clock.Now(ctx)
	return err
}

// underRights runs a batch under the rights that a reading finds which begins after it came. A MongoDB session cannot take on another
// user's. It needs no right to users unless some wave's users bound the gateway.
//
// A batch that only reads runs first, under the rights last known, and its outcomes count if that reading agrees. So one
// reading serves all the batches that are under way, and most find that it has ended before them.
func (s *Server) underRights(ctx context.Context, txns []side.Txn, run func(access.Rights) []side.Outcome) (outcomes []side.Outcome) {
	if len(s.GatewayUsers()) == 0 || side.HasOwnRights(ctx) {
		return run(nil)
	}
	holdings := &s.rights.holdings
	came, assumed := holdings.Arrive(), holdings.last()
	if assumed != nil && !slices.ContainsFunc(txns, side.Txn.Writes) {
		if s.rights.readers.Add(1) == 1 { // No other batch would ask meanwhile.
			holdings.prompt(ctx, s.ReadRights)
		}
		outcomes = run(assumed.Rights)
		s.rights.readers.Add(-1)
	}
	found, err := holdings.Since(ctx, came, s.readingPatience(), s.ReadRights)
	if err != nil {
		return allUnavailable(txns, fmt.Errorf("read the application's rights: %w", err))
	}
	differ := func(txn side.Txn) bool {
		return (s.Permit(assumed.Rights, txn) == nil) != (s.Permit(found.Rights, txn) == nil)
	}
	if outcomes == nil || found != assumed && slices.ContainsFunc(txns, differ) {
		return run(found.Rights)
	}
	return outcomes
}

// ReadRights has the next survey run beside the traffic, since that takes longer the more users and roles there are.
func (s *Server) ReadRights(ctx context.Context) (*access.Holdings, error) {
	last := s.rights.holdings.last()
	if surveyed := s.rights.surveys.last(); last == nil || surveyed != nil && surveyed.Surveyed.After(last.Surveyed) {
		last = surveyed
	}
	if last != nil && time.Since(last.Surveyed) < ReadingStale {
		if time.Since(last.Surveyed) > ReadingStale/2 {
			s.rights.surveys.prompt(ctx, func(ctx context.Context) (*access.Holdings, error) {
				found, err := s.surveyRights(ctx)
				if err != nil {
					return nil, err
				}
				return found.Refresh(ctx) // The first decodes the roles.
			})
		}
		if found, err := last.Refresh(ctx); !errors.Is(err, access.ErrOtherRoles) {
			return found, err
		}
	}
	return s.surveyRights(ctx)
}

func (s *Server) surveyRights(ctx context.Context) (*access.Holdings, error) {
	v, err := s.ReadView(ctx)
	if err != nil {
		return nil, err
	}
	return access.Fence{DB: s.DB, Config: s.Config, Recorded: v.Users}.HoldingsOf(ctx, s.GatewayUsers())
}

// movedUsers returns the users of the earlier wave that moved a table. One that this migration moves again has none: that wave was undone.
func (s *Server) movedUsers(t *record.Table) (users []string, moved bool) {
	users, moved = s.Config.MovedUsers[t.Collection]
	if moved && slices.ContainsFunc(s.Config.Tables, func(own *record.Table) bool { return own.Collection == t.Collection }) {
		return nil, false
	}
	return users, moved
}

// bound reports whether any user's rights bound what the gateway does to a table.
func (s *Server) bound(t *record.Table) bool {
	users, moved := s.movedUsers(t)
	return len(users) > 0 || !moved && len(s.Config.GatewayUsers()) > 0
}

// Permit refuses a transaction unless one of the application's users could run all of it.
func (s *Server) Permit(rights access.Rights, txn side.Txn) error {
	if !slices.ContainsFunc(txn, func(op record.Op) bool { return s.bound(op.Table) }) {
		return nil
	}
	refusal := errNoUsers
	for _, own := range rights {
		if refusal = s.permitOne(own, txn); refusal == nil {
			break
		}
	}
	return refusal
}

// permitOne counts an earlier wave's user for that wave's tables alone.
func (s *Server) permitOne(own access.UserRights, txn side.Txn) error {
	current := slices.Contains(s.Config.GatewayUsers(), own.User)
	for _, op := range txn {
		if !s.bound(op.Table) {
			continue
		}
		earlier, _ := s.movedUsers(op.Table)
		named := current || slices.Contains(earlier, own.User)
		if op.Inserting {
			op.Kind = record.Insert
		}
		actions := actionsOf[op.Kind]
		if op.Table.Member.IsChild() && op.Kind != record.Get { // It changes its root's document.
			actions = actionsOf[record.Update]
		}
		if op.Kind == record.Put && (op.Table.KeepsValues() || op.Table.KeepsKeySpelling()) { // its result has stored values
			actions = slices.Concat(actions, actionsOf[record.Get])
		}
		for _, action := range actions {
			if !named || !slices.ContainsFunc(own.Privileges, func(p access.Privilege) bool { return p.Allows(s.DB.Name(), op.Table.Collection, action) }) {
				return fmt.Errorf("%w: it needs %q on the collection %q", side.ErrForbidden, action, op.Table.Collection)
			}
		}
	}
	return nil
}
