package terms

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/event"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver/description"

	"github.com/tidemark/tidemark/internal/base/retry"
)

type noNetwork struct{}

func (noNetwork) DialContext(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("no network")
}

func primary(term byte, hosts ...string) event.ServerDescription {
	return event.ServerDescription{Kind: "RSPrimary", ElectionID: bson.ObjectID{11: term}, Hosts: hosts}
}

func TestEarlierTermIsTrustedOnlyWithAMajorityOfTheSameMembers(t *testing.T) {
	for name, c := range map[string]struct {
		next     event.ServerDescription
		write    error
		replaced bool
	}{
		"restored":           {primary(1, "a", "b", "c"), nil, true},
		"deposed":            {primary(1, "a", "b", "c"), context.DeadlineExceeded, false},
		"made of a minority": {primary(1, "a"), nil, false},
		"elected":            {primary(3, "a", "b", "c"), nil, false},
	} {
		s := &servers{
			settings: options.Client().SetDialer(noNetwork{}), updates: make(chan description.Topology, 1),
			write: func(context.Context, string) error { return c.write },
		}
		if err := s.Connect(); err != nil {
			t.Fatal(err)
		}
		first := s.view.Load()
		s.hear(primary(2, "a", "b", "c"))
		s.hear(c.next)
		ended := retry.Within(time.Minute, func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return !s.onTrial
		})
		if replaced, err := s.view.Load() != first, s.Disconnect(t.Context()); !ended || replaced != c.replaced || err != nil {
			t.Errorf("%s: the trial ended: %t, and replaced the view: %t (%v)", name, ended, replaced, err)
		}
	}
}
