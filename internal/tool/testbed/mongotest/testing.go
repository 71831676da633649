package mongotest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/evidence"
)

// New starts a cluster that stops when the test ends. The test fails if MongoDB is not on PATH.
func New(t testing.TB, o Options) *Cluster {
	t.Helper()
	return Begin(t, o)()
}

// Begin is New for a test that has other servers to start meanwhile. The result waits for the cluster.
func Begin(t testing.TB, o Options) (await func() *Cluster) {
	t.Helper()
	cores := budget.Admit(t, o.Cores()+float64(min(o.Shards, 1))) // A client that has shards to itself keeps one more busy.
	c, err := newCluster(o)
	if err != nil {
		t.Fatal(err)
	}
	c.cores = cores
	t.Cleanup(c.Stop)
	evidence.Keep(t, "mongodb", c.dir, "*.log")
	var starting sync.WaitGroup
	t.Cleanup(starting.Wait)
	starting.Go(func() {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		err = c.start(ctx)
	})
	return func() *Cluster {
		t.Helper()
		if starting.Wait(); err != nil {
			t.Fatalf("start MongoDB: %v", err)
		}
		return c
	}
}

// Database is NewDatabase for a test.
func (c *Cluster) Database(t testing.TB) *Database {
	t.Helper()
	d, err := c.NewDatabase(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// SharedDatabase is Database for tests that share a cluster. Its Migrator may not set the write block, which would stop the others.
func (c *Cluster) SharedDatabase(t testing.TB) *Database {
	t.Helper()
	d, err := c.newSharedDatabase(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return d
}
