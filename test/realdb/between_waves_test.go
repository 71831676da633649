package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// restoreAfterAWave puts a side back to before the cutover of a wave that has finished.
func restoreAfterAWave(t *testing.T, keep func(*migration) (putBack func())) *migration {
	m := prepare(t, setup{schema: twoWaves})
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
	m.cli.Ready()
	putBack := keep(m)
	m.cutover()
	m.cli.Must("finish")
	m.cli.Refused("no shard is known to have lost data", "accept-loss")
	putBack()
	return m
}

func (m *migration) awaitRelapse() {
	m.Helper()
	clitest.Eventually(m, "the way on", func() bool {
		output, code := m.cli.Run("check", "-f", m.waveFile("acct", appUsers))
		return code != 0 && strings.Contains(output, "`tidemark accept-loss`")
	})
}

func (m *migration) awaitClosedAgain() {
	m.Helper()
	clitest.Eventually(m, "the note", func() bool { return strings.Contains(fmt.Sprint(m.cli.Status().History), "closed the source again") })
}

func TestSourceThatIsRestoredBetweenWavesIsClosedAgain(t *testing.T) {
	m := restoreAfterAWave(t, (*migration).keepPostgres)
	m.awaitClosedAgain()
	m.wantRows(fmt.Sprintf("SELECT has_table_privilege('%s', 'customers', 'INSERT'), has_table_privilege('%[1]s', 'acct', 'INSERT')", pgtest.App), "(f,t)")
	m.wantRows("SELECT count(*) FROM pg_replication_slots", "(0)")
	m.moveWave("acct", appUsers)
	m.expectReply(fromTarget, creditAccount, countVisit)
}

const cancelFirstPolicy = `CREATE SEQUENCE tries;
	CREATE FUNCTION cancel_once() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS
		$$BEGIN IF nextval('public.tries') = 1 THEN RAISE query_canceled; END IF; END$$;
	CREATE EVENT TRIGGER cancel_once ON ddl_command_start WHEN TAG IN ('CREATE POLICY') EXECUTE FUNCTION cancel_once();
	ALTER EVENT TRIGGER cancel_once ENABLE ALWAYS`

// The backup has a trigger that cancels the first try after the fence has moved, as a timeout behind a dump does.
func TestClosingOfARestoredSourceIsFinishedAfterItFailsHalfWay(t *testing.T) {
	m := restoreAfterAWave(t, func(m *migration) func() {
		m.asAdmin(cancelFirstPolicy)
		putBack := m.keepPostgres()
		m.asAdmin("DROP EVENT TRIGGER cancel_once")
		return putBack
	})
	m.awaitClosedAgain()
	m.wantRows("SELECT last_value > 1, (SELECT count(*) FROM pg_policy), (SELECT count(*) FROM pg_publication) FROM tries", "(t,1,0)")
}

// keepCancelling keeps a backup with a trigger that cancels every closing after the fence has moved.
func (m *migration) keepCancelling() (putBack func()) {
	m.asAdmin(`CREATE SEQUENCE tries;
		CREATE FUNCTION cancel() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS
			$$BEGIN PERFORM nextval('public.tries'); RAISE query_canceled; END$$;
		CREATE EVENT TRIGGER cancel ON ddl_command_start WHEN TAG IN ('CREATE POLICY') EXECUTE FUNCTION cancel();
		ALTER EVENT TRIGGER cancel ENABLE ALWAYS`)
	defer m.asAdmin("DROP EVENT TRIGGER cancel")
	return m.keepPostgres()
}

func TestClosingOfARestoredSourceIsFinishedByTheNextLeader(t *testing.T) {
	m := restoreAfterAWave(t, (*migration).keepCancelling)
	m.awaitTrue("is_called FROM tries")
	m.onControlNodes((*local.Node).Kill)
	m.asAdmin("DROP EVENT TRIGGER cancel")
	m.onControlNodes((*local.Node).Start)
	m.awaitTrue("NOT EXISTS (SELECT FROM pg_publication)")
	m.awaitClosedAgain()
	m.wantClosedForGood("customers")
}

func TestTargetThatIsRestoredBetweenWavesServesOnceItsLossIsAccepted(t *testing.T) {
	m := restoreAfterAWave(t, func(m *migration) func() { return m.keepMongo(m.mongo.Sets[0]) })
	m.awaitRelapse()
	m.cli.Must("accept-loss")
	m.awaitReply(fromTarget, getCustomer)
	m.set("customers", 1, bson.M{"visits": 3})
	m.moveWave("acct", appUsers)
	m.expectReply(fromTarget, creditAccount, countVisit)
}

func TestSourceThatIsRestoredWhileNoLeaderRunsIsClosedWithoutTheTarget(t *testing.T) {
	m := prepare(t, setup{schema: acct, up: []string{"--control-nodes", "1"}})
	restore := func(putBack func()) {
		m.awaitLooksAtSource()
		m.onControlNodes((*local.Node).Kill)
		putBack()
		m.onControlNodes((*local.Node).Start)
	}
	beforeStart, beforeStartAgain := m.keepPostgres(), m.keepPostgres()
	m.start()
	m.cli.Ready()
	beforeCutover := m.keepPostgres()
	m.cutover()
	restore(func() { m.killTarget(); beforeStart() })
	m.awaitSourceClosed()

	m.restartMongo(m.mongo.Sets[0])
	clitest.Eventually(t, "a recopy", func() bool { _, code := m.cli.Run("recopy"); return code == 0 })
	m.cli.Ready()
	m.cli.Must("dismiss")
	m.cli.Must("finish")
	for _, putBack := range []func(){beforeCutover, beforeStartAgain} {
		restore(putBack)
		m.awaitTrue("count(*) = 1 FROM pg_class WHERE relforcerowsecurity")
		m.wantClosedForGood("acct")
	}
}

func TestRestoreIntoTheFirstWaveClosesTheSecondToo(t *testing.T) {
	t.Parallel()
	for _, third := range []bool{false, true} {
		t.Run(fmt.Sprint("in a third wave ", third), func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE rates (id int PRIMARY KEY)"})
			m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
			m.cli.Ready()
			putBack := m.keepPostgres()
			m.cutover()
			m.cli.Must("finish")
			if m.moveWave("acct", appUsers); third {
				m.cli.Must("start", "-f", m.waveFile("rates", appUsers))
				m.cli.Ready()
			}
			putBack()
			m.awaitTrue(fmt.Sprintf("NOT has_table_privilege('%s', 'customers', 'INSERT') AND NOT has_table_privilege('%[1]s', 'acct', 'INSERT')", pgtest.App))
			if m.sql("INSERT INTO rates VALUES (1)"); third {
				m.awaitBlocker(liveLoss)
				m.recopyAsItIs()
				m.cutover()
			}
		})
	}
}

// awaitLooksAtSource waits until the leader has twice come to read the fence of a migration that has ended.
func (m *migration) awaitLooksAtSource() { m.Helper(); m.awaitLooks(2) }

// Neither backup has a fence of the last wave, and so far they are like a source that has been reopened on purpose.
func TestSourceThatIsRestoredToBeforeAFinishedWaveIsClosedAgain(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	beforeBoth := m.keepPostgres()
	m.moveWave("customers", appUsers)
	between := m.keepPostgres()
	m.moveWave("acct", appUsers)
	for _, putBack := range []func(){between, beforeBoth} {
		m.awaitLooksAtSource()
		putBack()
		m.awaitTrue("count(*) = 2 FROM pg_class WHERE relforcerowsecurity")
		m.wantClosedForGood("customers")
		m.wantClosedForGood("acct")
	}

	m.awaitLooksAtSource()
	m.asAdmin("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
	m.pg.Stop()
	m.ok(m.pg.Start(t.Context()))
	m.awaitLooks(3)
	m.sql("UPDATE customers SET visits = 1; UPDATE acct SET bal = 1")
}

func TestStatusSaysWhyARestoredSourceStaysOpenAfterFinish(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	right := fmt.Sprintf("CREATE ON DATABASE %s ", pgtest.Database)
	m.asAdmin("REVOKE " + right + "FROM " + pgtest.Migrator + ", " + pgtest.App)
	putBack := m.keepPostgres()
	m.asAdmin("GRANT " + right + "TO " + pgtest.Migrator)
	m.moveWave("acct", appUsers)
	m.awaitLooksAtSource()
	putBack()
	clitest.Eventually(t, "the cause in the status", func() bool { return strings.Contains(m.cli.Must("status"), "permission denied") })
	m.asAdmin("GRANT " + right + "TO " + pgtest.Migrator)
	m.awaitTrue("count(*) = 1 FROM pg_class WHERE relforcerowsecurity")
	m.wantClosedForGood("acct")
}
