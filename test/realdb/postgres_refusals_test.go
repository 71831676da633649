package realdb

import (
	"strings"
	"testing"
)

// wantCutoverRefusedUntilWaived follows the way on from a risk to a switch.
func (m *migration) wantCutoverRefusedUntilWaived(risk string) {
	m.Helper()
	m.cli.Barrier()
	m.awaitBlocker(risk)
	if output, code := m.cli.Run("cutover"); code == 0 || !strings.Contains(output, risk) {
		m.Fatalf("the cutover gave %d: %s", code, output)
	}
	m.cli.Must("waive", risk)
	m.cutover()
}

func TestStandbyOutOfReachBlocksOnlyTheCutover(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	m.pg.NewStandby(t, "reports", "cluster_name = reports")
	m.awaitTrue("EXISTS (SELECT FROM pg_stat_replication WHERE replay_lsn IS NOT NULL)")
	if output, code := m.cli.Run("check", "-f", m.file()); code != 0 || !strings.Contains(output, "standby.reports") {
		t.Fatalf("check gave %d: %s", code, output)
	}
	m.start()
	m.wantCutoverRefusedUntilWaived("standby.reports")
	m.rollback()
}

func TestColumnThatTheApplicationMayNotReadBlocksTheCutover(t *testing.T) {
	m := prepare(t, setup{schema: acct + "CREATE TABLE card (id int PRIMARY KEY, pan text)"})
	m.start()
	m.cli.Ready()
	m.sql("REVOKE SELECT ON card FROM payments; GRANT SELECT (id) ON card TO payments")
	m.wantCutoverRefusedUntilWaived("card.column_grants")
}

func TestPolicyOfATableThatStaysBlocksTheCutoverOfOneThatItReads(t *testing.T) {
	m := prepare(t, setup{schema: acct + "CREATE TABLE doc (id int)", file: "tables: [acct]\n"})
	m.leftOut = []string{"doc"}
	m.start()
	m.cli.Ready()
	m.sql("ALTER TABLE doc ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON doc USING (id IN (SELECT id FROM acct))")
	m.wantCutoverRefusedUntilWaived("doc.own.crossing")
}
