package pgtest

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// New launches a server from PATH that lasts as long as the test. It ends the
// test as package prereq does if PostgreSQL is not installed.
func New(t testing.TB, settings ...string) *Server {
	t.Helper()
	prereq.Programs(t, "initdb")
	s, err := Launch(t.Context(), Options{Settings: settings})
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
	return s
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
	conn, err := pgx.Connect(t.Context(), s.URL(user))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}
