package postgres_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestGatewayWritesNothingWhereTheApplicationIsReadOnly(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	refused := func() bool { return strings.Contains(fmt.Sprint(f.note("read-only")), "read-only transaction") }
	f.ok(f.note("before"))
	f.admin("ALTER SYSTEM SET default_transaction_read_only = on")
	f.admin("SELECT pg_reload_conf()")
	f.eventually(refused)
	f.fails(f.note("read-only"), side.ErrUnavailable)
	f.ok(f.execute(f.op(record.Get, "acct", 1), f.op(record.Get, "acct", 2)).Err)
	f.admin("ALTER SYSTEM RESET default_transaction_read_only")
	f.admin("SELECT pg_reload_conf()")
	f.eventually(func() bool { return f.note("after") == nil })

	admin := f.session(pgtest.Admin).do("SET default_transaction_read_only = off")
	for scope, binds := range map[string]bool{"DATABASE " + f.name: true, "ROLE " + pgtest.App: true, "ROLE " + pgtest.Migrator: false} {
		admin.do("ALTER " + scope + " SET default_transaction_read_only = 'yes'")
		f.side = f.open()
		f.require(binds && refused() || !binds && f.note("taken") == nil, "the default of %s binds the gateway: %v", scope, !binds)
		admin.do("ALTER " + scope + " RESET default_transaction_read_only")
	}
}

func TestOpenSessionsOfTheGatewayFollowTheDefaultsOfTheUserThatTheyActAs(t *testing.T) {
	f := parallel(t, acct+`
		CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS
			$$BEGIN NEW.note = current_setting('transaction_isolation') || ' ' || current_setting('timezone'); RETURN NEW; END$$;
		CREATE TRIGGER tell BEFORE UPDATE ON acct FOR EACH ROW EXECUTE FUNCTION tell()`)
	reports, shop := f.user("reports", "ROLE tidemark"), f.user("shop", "ROLE tidemark")
	f.admin("GRANT SELECT ON acct TO " + reports + "; GRANT ALL ON acct TO " + shop + "; ALTER DATABASE " + f.name + " SET timezone = 'UTC'")
	f.config.AppUsers = []string{reports, shop}
	f.side = f.open()
	for _, step := range []struct{ change, want string }{
		{"ALTER ROLE " + shop + " SET default_transaction_read_only = off", "read committed UTC"},
		{"ALTER ROLE " + shop + " SET default_transaction_read_only = on", ""},
		{"ALTER ROLE " + shop + " RESET ALL; ALTER ROLE " + reports + " SET default_transaction_isolation = 'repeatable read'", "read committed UTC"},
		{"GRANT ALL ON acct TO " + reports, "serializable UTC"},
		{"ALTER ROLE " + reports + " SET default_transaction_read_only = on", "read committed UTC"},
		{"ALTER DATABASE " + f.name + " SET timezone = 'Asia/Tokyo'", "read committed Asia/Tokyo"},
	} {
		f.admin(step.change)
		if err := f.note(""); step.want == "" {
			f.fails(err, side.ErrUnavailable)
		} else {
			f.ok(err)
			f.want(firstNote, step.want)
		}
		f.require(f.gatewaySees(1), "no read is served after %s", step.change)
	}
}

func TestDefaultOfTidemarksUserHidesNoReadOnlyServerFromTheGateway(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.admin("ALTER ROLE " + pgtest.Migrator + " SET default_transaction_read_only = off")
	f.side = f.open()
	f.ok(f.note("before"))
	f.admin("ALTER SYSTEM SET default_transaction_read_only = on")
	f.admin("SELECT pg_reload_conf()")
	f.await("current_setting('default_transaction_read_only')::bool")
	f.fails(f.note("in an open session"), side.ErrUnavailable)
	f.side = f.open()
	f.fails(f.note("in a new session"), side.ErrUnavailable)
	f.admin("ALTER SYSTEM RESET default_transaction_read_only")
	f.admin("SELECT pg_reload_conf()")
	f.await("NOT current_setting('default_transaction_read_only')::bool")
	f.ok(f.note("after"))

	f.require(!strings.Contains(fmt.Sprint(f.check()), "read-only"), "check refuses a default that hides nothing")
}

func TestGatewaySeesAReadOnlyServerThatTakesNoPhysicalReplication(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.ok(os.WriteFile(f.text("current_setting('hba_file')"), []byte("host all all 127.0.0.1/32 scram-sha-256\n"), 0o600))
	admin, url := f.session(pgtest.Admin).do("SET default_transaction_read_only = off"), f.config.URL
	serverIs := func(mode string) {
		admin.do("ALTER SYSTEM SET default_transaction_read_only = " + mode).do("SELECT pg_reload_conf()")
		f.await("current_setting('default_transaction_read_only') = '" + mode + "'")
	}
	for _, hiding := range []struct{ scope, option string }{
		{scope: "ROLE " + pgtest.Migrator},
		{scope: "ROLE " + pgtest.Migrator + " IN DATABASE " + f.name},
		{option: "&options=-c%20default_transaction_isolation%3Dread%5C%20committed%20--default-transaction-read-only%3Doff%20-c%20work_mem%3D8MB"},
	} {
		for _, early := range []bool{true, false} {
			if f.config.URL = url + hiding.option; hiding.scope != "" {
				admin.do("ALTER " + hiding.scope + " SET default_transaction_read_only = off")
			}
			if f.side = f.open(); early {
				f.ok(f.note("in a migration that is running"))
			}
			serverIs("on")
			f.fails(f.note("hidden"), side.ErrUnavailable)
			f.require(f.gatewaySees(1), "no read is served with %v", hiding)
			serverIs("off")
		}
	}
}

func TestDefaultOfTidemarksUserHidesNoIsolationLevelFromTheGateway(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "default_transaction_isolation = serializable"), acct+`
		CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note = current_setting('transaction_isolation'); RETURN NEW; END$$;
		CREATE TRIGGER tell BEFORE UPDATE ON acct FOR EACH ROW EXECUTE FUNCTION tell()`)
	f.admin("ALTER ROLE " + pgtest.Migrator + " SET default_transaction_isolation = 'read committed'")
	f.side = f.open()
	f.ok(f.note(""))
	f.want(firstNote, "serializable")
}
