package pgtest

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
	"github.com/tidemark/tidemark/internal/tool/testbed/evidence"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// Cores is about what a test keeps busy with a server, whether its own or a shared one.
const Cores = 0.5

// New launches a server from PATH that lasts as long as the test. It ends the
// test as package prereq does if PostgreSQL is not installed.
func New(t testing.TB, settings ...string) *Server {
	t.Helper()
	prereq.Programs(t, "initdb")
	return NewWith(t, Options{Settings: settings})
}

// NewWith launches any server that lasts as long as the test.
func NewWith(t testing.TB, o Options) *Server {
	t.Helper()
	o.cores = budget.Admit(t, Cores)
	s, err := Launch(t.Context(), o)
	return keep(t, s, err)
}

// NewStandby launches a standby of s that lasts as long as the test.
func (s *Server) NewStandby(t testing.TB, slot string, settings ...string) *Server {
	t.Helper()
	standby, err := s.LaunchStandby(t.Context(), slot, settings...)
	return keep(t, standby, err)
}

func keep(t testing.TB, s *Server, err error) *Server {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	s.KeepLog(t)
	return s
}

// KeepLog keeps the server's log if the test fails. A test that shares a server calls it.
func (s *Server) KeepLog(t testing.TB) {
	t.Helper()
	evidence.Keep(t, "postgres", s.Dir, filepath.Base(s.logPath()))
}

// MustExec is Exec that fails the test on an error.
func (s *Server) MustExec(t testing.TB, user, sql string) {
	t.Helper()
	if err := s.Exec(t.Context(), user, sql); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
}

// Connect opens a connection to Database that lasts as long as the test.
func (s *Server) Connect(t testing.TB, user string) *pgx.Conn {
	t.Helper()
	conn, err := Dial(t.Context(), s.URL(user))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}
