package leader

import (
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

// Each loop can race every command. The scrub, which is a migration's work and not the term's, adds one for each node that it reads.
func TestALeaderRunsFewLoops(t *testing.T) {
	const most = 23
	synctest.Test(t, func(t *testing.T) {
		connections := duty.NewConnections(records.New(&memkv.Store{}, memkv.NoSeal{}), nil)
		stored, err := connections.Records.TakeOver(t.Context(), records.Pulse{}, "here")
		if err != nil {
			t.Fatal(err)
		}
		l, err := New(t.Context(), connections, stored)
		if err != nil {
			t.Fatal(err)
		}
		go l.Run(t.Context())
		synctest.Wait()
		if loops := l.term.Loops(); loops == 0 || loops > most {
			t.Errorf("a leader runs %d loops, want at most %d; give a new chore to a loop that waits for the same thing", loops, most)
		}
	})
}
