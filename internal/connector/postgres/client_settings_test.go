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
	for check, risky := range map[string]bool{
		"extract(hour FROM at) = 9": true, "at::date > '2000-01-01'": true, "at > '2000-01-01'::date": true, "at::text < '3'": true,
		"at + interval '1 day' > '2000-01-01Z'": true, "(at, id) > ('2000-01-01'::date, 0)": true, "at <> ALL ('{2000-01-01}'::date[])": true,
		"id > 0": false, "at > '2000-01-01Z'": false, "extract(hour FROM at AT TIME ZONE 'UTC') = 9": false,
	} {
		t.Run(check, func(t *testing.T) {
			f := parallel(t, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz, CONSTRAINT opening CHECK ("+check+"))")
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

// A pool's sessions make their first writes at once, and none sees the others' notes.
func TestManyLikeNotesHideNoClientThatDisagrees(t *testing.T) {
	f := parallel(t, opening)
	f.session(pgtest.App).do("SET timezone = 'Asia/Tokyo'; DELETE FROM t")
	f.admin("INSERT INTO _tidemark.client_settings SELECT c.* FROM _tidemark.client_settings c, generate_series(1, 70)")
	f.session(pgtest.App).do("SET timezone = 'Europe/Paris'; DELETE FROM t")
	f.wantRisks("clients_timezone")
}
