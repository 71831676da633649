package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const opening = "CREATE TABLE t (id int PRIMARY KEY, at timestamptz CONSTRAINT opening CHECK (extract(hour FROM at) = 9))"

func TestReplayChecksARowInTheTimeZoneThatClientsSet(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, opening)
		f.session(pgtest.App).do("SET timezone = 'Asia/Tokyo'; INSERT INTO t VALUES (1, '2000-01-01 00:00+00')")
		f.session(pgtest.App).do("SET timezone = 'Etc/GMT-9'; INSERT INTO t VALUES (3, '2000-01-01 00:00+00')")
		f.session(pgtest.Admin).do("SET timezone = 'Europe/Paris'; DELETE FROM t WHERE id = 3")
		f.wantRisks()
		f.cutOver()
		f.ok(f.apply(f.put("t", 2, 0)))
	})
}

func TestOpenSessionsOfTheGatewayTakeUpWhatClientsSet(t *testing.T) {
	f := parallel(t, acct+`
		CREATE SCHEMA tenant; GRANT USAGE ON SCHEMA tenant TO PUBLIC;
		CREATE FUNCTION public.label() RETURNS text RETURN 'public'; CREATE FUNCTION tenant.label() RETURNS text RETURN 'tenant';
		CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note = label() || ' ' || current_setting('timezone'); RETURN NEW; END$$;
		CREATE TRIGGER tell BEFORE UPDATE ON acct FOR EACH ROW EXECUTE FUNCTION tell()`)
	f.ok(f.note(""))
	f.session(pgtest.App).do("SET timezone = 'Asia/Tokyo'; SET search_path = tenant, public; UPDATE acct SET note = '' WHERE false")
	f.eventually(func() bool { f.ok(f.note("")); return f.text(firstNote) == "tenant Asia/Tokyo" })
	f.wantRisks()

	f.session(pgtest.App).do("SET timezone = 'Asia/Tokyo'; SET search_path = public; UPDATE acct SET note = '' WHERE false")
	f.wantRisks("clients_search_path")
	f.eventually(func() bool { f.ok(f.note("")); return f.text(firstNote) == "public Asia/Tokyo" })
	f.exec("ALTER FUNCTION tell() SET search_path = public")
	f.side = f.open()
	f.wantRisks()
}

func TestClientsThatDisagreeAreARiskOnlyWhereATableCanTell(t *testing.T) {
	for schema, risky := range map[string]bool{opening: true, "CREATE TABLE t (id int PRIMARY KEY CHECK (id > 0), at timestamptz)": false} {
		t.Run(fmt.Sprint(risky), func(t *testing.T) {
			f := parallel(t, schema)
			f.session(pgtest.App).do("SET timezone = 'Asia/Tokyo'; INSERT INTO t VALUES (1, NULL)")
			f.session(pgtest.App).do("INSERT INTO t VALUES (2, NULL)")
			risks, err := f.side.Risks(f.ctx)
			f.ok(err)
			f.require(strings.Contains(fmt.Sprint(risks), "the check opening on t may depend") == risky, "the risks are %v", risks)
			f.admin("ALTER ROLE " + pgtest.App + " IN DATABASE " + f.name + " SET timezone = 'Asia/Tokyo'")
			f.wantRisks()
		})
	}
}

// An application may choose a schema for each transaction.
func TestNotesOfClientsStaySmall(t *testing.T) {
	f := parallel(t, opening)
	for session := range 8 {
		client := f.session(pgtest.App)
		for tenant := range 30 {
			client.do(fmt.Sprintf("SET search_path = t%d_%d, public; DELETE FROM t", session, tenant))
		}
	}
	f.want("SELECT count(*) FROM _tidemark.client_settings", "65")
}
