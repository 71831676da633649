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
// Past rightsStale a call waits for that, but for no more than rightsPatience, so that gateways serve
// while the config servers fail over. Rights older than rightsLife are not used.
const (
	rightsRefresh  = time.Second
	rightsStale    = 5 * time.Second
	rightsPatience = time.Second
	rightsLife     = time.Minute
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

// Ping implements side.Pinger. It also keeps an idle gateway's rights in date, so that
// its first transactions after a cutover need no config server.
func (s *Side) Ping(ctx context.Context) error {
	s.rights.latest(ctx, s.readRights)
	_, err := s.clock.now(ctx)
	return err
}

type rightsReader func(context.Context) (access.Rights, error)

// current returns the rights by which to judge a transaction now.
func (k *knownRights) current(ctx context.Context, read rightsReader) (access.Rights, error) {
	rights, age, reading := k.latest(ctx, read)
	if age <= rightsStale {
		return rights, nil
	}
	var enough <-chan time.Time
	if age <= rightsLife {
		enough = time.After(time.Until(reading.began.Add(rightsPatience)))
	}
	select {
	case <-enough:
		return rights, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-reading.done:
		if reading.err != nil && age > rightsLife {
			return nil, reading.err
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		return k.rights, nil
	}
}

// latest returns what is known, and starts a reading if one is due. One that hangs is not waited out.
func (k *knownRights) latest(ctx context.Context, read rightsReader) (access.Rights, time.Duration, *rightsReading) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.reading == nil || time.Since(k.read) > rightsRefresh && (k.reading.ended() || time.Since(k.reading.began) > rightsStale) {
		r := &rightsReading{began: time.Now(), done: make(chan struct{})}
		k.reading = r
		go func() {
			defer close(r.done)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rightsLife)
			defer cancel()
			rights, err := read(ctx)
			k.mu.Lock()
			defer k.mu.Unlock()
			if r.err = err; err == nil && r.began.After(k.read) {
				k.rights, k.read = rights, r.began
			}
		}()
	}
	return k.rights, time.Since(k.read), k.reading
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
	return access.Fence{DB: s.db, Recorded: v.Users}.RightsOf(ctx, names)
}

// gatewayUsers lists the application's users, in this wave and the earlier ones.
func (s *Side) gatewayUsers() []string {
	return slices.Concat(append(slices.Collect(maps.Values(s.config.MovedUsers)), s.config.GatewayUsers())...)
}

// bound reports whether any user's rights bound what the gateway does to a table.
func (s *Side) bound(t *record.Table) bool {
	users, moved := s.config.MovedUsers[t.Collection]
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
		named := current || slices.Contains(s.config.MovedUsers[op.Table.Collection], own.User)
		for _, action := range actionsOf[op.Kind] {
			if !named || !slices.ContainsFunc(own.Privileges, func(p access.Privilege) bool { return p.Allows(s.db.Name(), op.Table.Collection, action) }) {
				return fmt.Errorf("%w: it needs %q on the collection %q", side.ErrForbidden, action, op.Table.Collection)
			}
		}
	}
	return nil
}
