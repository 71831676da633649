package mongo

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// Nothing of Tidemark's runs here.
func TestWritesGoOnBesideASilentSecondaryThatAnotherCopies(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25, NoAuth: true})
	ctx, cancel := context.WithTimeout(t.Context(), testLimit)
	defer cancel()
	f := &fixture{TB: t, ctx: ctx}
	write := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		_, err := store.Durably(ctx, c.Admin.Database("alone"), store.Doc("insert", "rows", "documents", []any{store.Doc()}))
		return err
	}
	primary, err := c.Sets[0].Primary(ctx)
	f.ok(err)
	others := slices.DeleteFunc(slices.Clone(c.Sets[0].Members), func(p *mongotest.Process) bool { return p == primary })
	chained := func() (bool, error) {
		_ = write(5 * time.Second) // A member takes another source only while there is something to copy.
		status, _ := others[1].Run(ctx, store.Doc("replSetGetStatus", 1))
		if source, _ := status.Lookup("syncSourceHost").StringValueOK(); source == others[0].Addr {
			return true, nil
		}
		_, err := others[1].Run(ctx, store.Doc("replSetSyncFrom", others[0].Addr))
		return false, err
	}
	var verdict error
	for try := 0; try < 5 && verdict == nil; try++ { // The member can choose another source at any moment.
		f.ok(retry.Pace{First: time.Second, Longest: time.Second}.Until(ctx, chained))
		f.ok(others[0].Pause())
		verdict = write(5 * time.Second)
		f.ok(others[0].Resume())
	}
	if verdict != nil {
		verdict = fmt.Errorf("no majority: %w", verdict)
	}
	knownbug.Expect(t, "a silent secondary stops writes while the other copies from it", "no majority", verdict)
}
