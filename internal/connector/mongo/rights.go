package mongo

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The application's rights are read again, beside the traffic, once they are rightsRefresh old.
// Past rightsStale a call waits for that. A reading that takes rightsTimeout would be too old for any call.
const (
	rightsRefresh = time.Second
	rightsStale   = 5 * time.Second
	rightsTimeout = 2 * rightsStale
)

var errNoUsers = fmt.Errorf("%w: none of app_users exists", side.ErrForbidden)

// actionsOf has the actions that the application would need for each op.
var actionsOf = [...][]string{
	record.Get: {"find"}, record.Put: {"insert", "update"}, record.Insert: {"insert"},
	record.Update: {"find", "update"}, record.Add: {"find", "update"}, record.Delete: {"remove"},
}

// knownRights remembers the application's rights. A MongoDB session cannot take
// on another user's, so the gateway's transactions are judged against these.
type knownRights struct {
	mu     sync.Mutex
	rights access.Rights
	read   time.Time
	// reading is the latest, and may be under way.
	reading *rightsReading
}

type rightsReading struct {
	began time.Time
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// Ping implements side.Pinger.
func (s *Side) Ping(ctx context.Context) error {
	_, err := s.clock.now(ctx)
	return err
}

type rightsReader func(context.Context) (access.Rights, error)

// current returns the rights by which to judge a transaction now.
func (k *knownRights) current(ctx context.Context, read rightsReader) (access.Rights, error) {
	for oldest := time.Now().Add(-rightsStale); ; {
		rights, asOf, reading := k.latest(ctx, read)
		if !asOf.Before(oldest) {
			return rights, nil
		}
		select {
		case <-time.After(rightsRefresh):
		case <-ctx.Done():
			return nil, fmt.Errorf("read the application's rights: %w", ctx.Err())
		case <-reading.done:
			if reading.err != nil {
				return nil, fmt.Errorf("read the application's rights: %w", reading.err)
			}
		}
	}
}

// latest returns what is known, and as of when. It starts a reading if one is due. One that hangs
// is not waited out: it may be at a frozen primary, whose successor would answer.
func (k *knownRights) latest(ctx context.Context, read rightsReader) (access.Rights, time.Time, *rightsReading) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.reading == nil || time.Since(k.read) > rightsRefresh && (k.reading.ended() || time.Since(k.reading.began) >= rightsRefresh) {
		r := &rightsReading{began: time.Now(), done: make(chan struct{})}
		k.reading = r
		go func() {
			defer close(r.done)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rightsTimeout)
			defer cancel()
			rights, err := read(ctx)
			k.mu.Lock()
			defer k.mu.Unlock()
			if r.err = err; err == nil && r.began.After(k.read) {
				k.rights, k.read = rights, r.began
			}
		}()
	}
	return k.rights, k.read, k.reading
}

func (r *rightsReading) ended() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// readRights needs no right to users unless some wave's users bound the gateway.
func (s *Side) readRights(ctx context.Context) (access.Rights, error) {
	names := s.gatewayUsers()
	if len(names) == 0 {
		return nil, nil
	}
	v, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	return access.Fence{DB: s.db, Config: s.config, Recorded: v.Users}.RightsOf(ctx, names)
}

// gatewayUsers lists the application's users, in this wave and the earlier ones.
func (d *database) gatewayUsers() []string {
	return slices.Concat(append(slices.Collect(maps.Values(d.config.MovedUsers)), d.config.GatewayUsers())...)
}

// movedUsers returns the users of the earlier wave that moved a table. One that this migration moves again has none: that wave was undone.
func (s *Side) movedUsers(t *record.Table) (users []string, moved bool) {
	users, moved = s.config.MovedUsers[t.Collection]
	if moved && slices.ContainsFunc(s.config.Tables, func(own *record.Table) bool { return own.Collection == t.Collection }) {
		return nil, false
	}
	return users, moved
}

// bound reports whether any user's rights bound what the gateway does to a table.
func (s *Side) bound(t *record.Table) bool {
	users, moved := s.movedUsers(t)
	return len(users) > 0 || !moved && len(s.config.GatewayUsers()) > 0
}

// permit refuses a transaction unless one of the application's users could run all of it.
func (s *Side) permit(rights access.Rights, txn side.Txn) error {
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
func (s *Side) permitOne(own access.UserRights, txn side.Txn) error {
	current := slices.Contains(s.config.GatewayUsers(), own.User)
	for _, op := range txn {
		if !s.bound(op.Table) {
			continue
		}
		earlier, _ := s.movedUsers(op.Table)
		named := current || slices.Contains(earlier, own.User)
		actions := actionsOf[op.Kind]
		if op.Table.Member.IsChild() && op.Kind != record.Get { // It changes its root's document.
			actions = actionsOf[record.Update]
		}
		if op.Kind == record.Put && (op.Table.KeepsValues() || op.Table.KeepsKeySpelling()) { // its result has stored values
			actions = slices.Concat(actions, actionsOf[record.Get])
		}
		for _, action := range actions {
			if !named || !slices.ContainsFunc(own.Privileges, func(p access.Privilege) bool { return p.Allows(s.db.Name(), op.Table.Collection, action) }) {
				return fmt.Errorf("%w: it needs %q on the collection %q", side.ErrForbidden, action, op.Table.Collection)
			}
		}
	}
	return nil
}
