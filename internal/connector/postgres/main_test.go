package postgres_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

var sharedSettings = []string{"max_connections = 400", "max_replication_slots = 200", "max_wal_senders = 64", "autovacuum = off"}

var (
	// shared serves the tests that leave the server as a whole alone.
	shared, oldest *pgtest.Server
	databases      atomic.Int64
	launch         = sync.OnceValue(func() (err error) {
		shared, err = pgtest.Launch(context.Background(), pgtest.Options{Settings: sharedSettings})
		return err
	})
	oldestBinDir = os.Getenv("TIDEMARK_TEST_POSTGRES_15")
	launchOldest = sync.OnceValue(func() (err error) {
		oldest, err = pgtest.Launch(context.Background(), pgtest.Options{BinDir: oldestBinDir, Settings: sharedSettings})
		return err
	})
)

func TestMain(m *testing.M) {
	code := budget.Run(m)
	for _, server := range []*pgtest.Server{shared, oldest} {
		if server == nil {
			continue
		}
		if err := server.Close(); err != nil {
			log.Fatal(err)
		}
	}
	os.Exit(code)
}

// database is one test's database.
type database struct {
	server *pgtest.Server
	name   string
}

func (d database) url(user string) string { return d.server.DatabaseURL(user, d.name) }

func sharedDatabase(t testing.TB) database {
	t.Helper()
	prereq.Programs(t, "initdb")
	if err := launch(); err != nil {
		t.Fatal(err)
	}
	return newDatabase(t, shared)
}

func oldestDatabase(t testing.TB) database {
	t.Helper()
	if oldestBinDir == "" {
		prereq.Missing(t, "TIDEMARK_TEST_POSTGRES_15 does not name a directory of PostgreSQL 15's programs")
	}
	if err := launchOldest(); err != nil {
		t.Fatal(err)
	}
	return newDatabase(t, oldest)
}

func newDatabase(t testing.TB, server *pgtest.Server) database {
	t.Helper()
	budget.Admit(t, pgtest.Cores)
	server.KeepLog(t)
	d := database{server, fmt.Sprint("test", databases.Add(1))}
	if err := server.CreateDatabase(t.Context(), d.name); err != nil {
		t.Fatal(err)
	}
	// The server has fewer slots than the package has tests. One whose reader has yet to go is left.
	t.Cleanup(func() {
		_ = d.run(context.Background(), pgtest.Admin, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database() AND NOT active")
	})
	return d
}

// ownDatabase is for tests that change or stop the server, or that an open transaction elsewhere would hold up.
func ownDatabase(t testing.TB, settings ...string) database {
	return database{pgtest.New(t, settings...), pgtest.Database}
}
