package postgres_test

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/core/side"
)

func (f *fixture) wantOpenToFail(url, words string) {
	f.Helper()
	_, err := postgres.Open(f.ctx, side.Config{URL: url})
	f.require(strings.Contains(fmt.Sprint(err), words), "opening should fail with %q, and gave %v", words, err)
}

func TestURLThatWorksWithPsqlIsTakenOrItsFaultNamed(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct)
	plain := f.config.URL
	f.config.URL += "&keepalives=1&keepalives_idle=30&keepalives_interval=10&keepalives_count=5&tcp_user_timeout=9000" +
		"&fallback_application_name=shop&gssencmode=disable&sslcompression=0&ssl_min_protocol_version=TLSv1.2&load_balance_hosts=random"
	f.wantNoRefusal()
	f.wantOpenToFail(plain+"&keepalives_idle=soon", "keepalives_idle is not a whole number")
	f.wantOpenToFail(plain+"&sslcrl=revoked.pem", "sslcrl is not supported")

	pooler, err := net.Listen("tcp", "127.0.0.1:0")
	f.ok(err)
	defer pooler.Close()
	go func() { // It answers as PgBouncer 1.18 does.
		for conn, err := pooler.Accept(); err == nil; conn, err = pooler.Accept() {
			backend := pgproto3.NewBackend(conn, conn)
			_, _ = backend.ReceiveStartupMessage()
			backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "08P01", Message: "unsupported startup parameter: jit"})
			_ = backend.Flush()
			_ = conn.Close()
		}
	}()
	f.wantOpenToFail("postgres://app@"+pooler.Addr().String()+"/db?sslmode=disable", "pooler such as PgBouncer")
}

func TestOrdinarySetupsAreNotTurnedAway(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), `CREATE TABLE systems (id int PRIMARY KEY); CREATE TABLE later (id int PRIMARY KEY);
		CREATE TABLE place (id int PRIMARY KEY, system int REFERENCES systems, later int)`)
	f.admin(`ALTER EXTENSION plpgsql ADD TABLE systems; CREATE ROLE rds_superuser IN ROLE pg_read_all_data; CREATE ROLE master LOGIN IN ROLE rds_superuser`)
	if f.text("current_setting('server_version_num')::int >= 180000") == "true" {
		f.exec("ALTER TABLE place ADD FOREIGN KEY (later) REFERENCES later NOT ENFORCED")
	}
	f.config.Tables = append(f.config.Tables[:0:0], f.table("place"))
	f.wantNoRefusal()

	f.admin("CREATE ROLE analyst LOGIN IN ROLE pg_read_all_data")
	f.exec("ALTER TABLE place ADD FOREIGN KEY (later) REFERENCES later")
	problems := f.check()
	f.problem(problems, "analyst is in pg_read_all_data")
	f.problem(problems, "leads from place to later")
	f.require(!slices.ContainsFunc(problems, func(p side.Problem) bool { return !p.Warning && strings.Contains(p.Text, "master") }), "got %+v", problems)
}
