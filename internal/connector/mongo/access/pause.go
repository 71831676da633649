package access

import (
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// This file stops the work on the database's other collections for a moment. Behind routers the holders of a pass have stand-ins
// for that. So nothing need be recorded: a pause takes rights from the stand-ins, and any later Keep gives them back.

// standsIn reports whether a user holds a stand-in in place of one of its own roles.
func (s *survey) standsIn(user User, own string) bool {
	privileges := s.roles[own].Privileges
	if s.fenced(user) && s.reaches(privileges, closedActions) {
		return true
	}
	return len(s.Routers) > 0 && holdsPass(s.outer, user) && !s.administers(user) && s.just(s.rest).reaches(privileges, rowActions)
}

// Pause takes from the stand-ins their rights to the other collections. The routers have heard when it returns.
func (f Fence) Pause(ctx context.Context) error {
	known, err := f.localRoles(ctx)
	if err != nil {
		return err
	}
	if err := call.InParallel(ctx, known.standIns(), func(ctx context.Context, own string) error {
		name := standInPrefix + own
		ofCollections := slices.DeleteFunc(slices.Clone(known[name].Own), func(p Privilege) bool { return p.Resource.Collection == nil || *p.Resource.Collection == "" })
		return f.changePrivileges(ctx, "revokePrivilegesFromRole", name, ofCollections)
	}); err != nil {
		return err
	}
	f.Added.With(f.Routers).Reopen(ctx, Logins(f.Recorded)...) // One that is down begins no transaction.
	return nil
}

// EndTransactions returns once every transaction that is open now has ended, anybody's. It kills those that take long and have not prepared.
func EndTransactions(ctx context.Context, admin *mongo.Database) error {
	return call.Drain(ctx, admin, false, call.Doc("transaction.timeOpenMicros", present), lockAfter, func(ctx context.Context, ops []call.Operation) error {
		var sessions bson.A
		for _, op := range ops {
			if op.Transaction.PreparedMicros == nil {
				sessions = append(sessions, op.Session)
			}
		}
		if len(sessions) == 0 { // An empty list would mean all of Tidemark's own.
			return nil
		}
		return call.Kill(ctx, admin, call.Doc("killSessions", sessions))
	})
}
