package realdb

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestPatternThatMissesTheTableItWasMeantToExcludeIsRefused(t *testing.T) {
	m := prepare(t, setup{schema: acct + `CREATE TABLE card_vault (id int PRIMARY KEY); CREATE TABLE archived (id int PRIMARY KEY);
		CREATE SCHEMA billing; CREATE TABLE billing.card_fee (id int PRIMARY KEY); CREATE TABLE billing.pin_block (id int PRIMARY KEY)`})
	for pattern, meant := range map[string]string{
		"public.card_*": "card_vault", "CARD_V*": "card_vault", `"public"."card_"*`: "card_vault", "ledger.public.card_*": "card_vault",
		"*.card_*": "card_vault", "card_.*": "billing.card_fee", "c?rd_v*": "card_vault", "(card|pan)_v*": "card_vault", "pin_*": "billing.pin_block",
	} {
		m.fileLines = fmt.Sprintf("exclude_tables: [%q]", pattern)
		m.cli.Refused(fmt.Sprintf("does not match the table %q", meant), "check", "-f", m.file())
	}
	m.fileLines = `exclude_tables: ["public.later_*"]`
	m.cli.Refused("matches no table", "start", "-f", m.file())
	m.sql(`CREATE TABLE "mlog$_acct" (id int); CREATE TABLE "Arch" (id int)`)
	m.fileLines = `exclude_tables: ["card_*", "*.pin_*", "later_*", "archive.*", "*$*", "*$", "Arch*"]`
	m.start()
}

func TestNameOfAForeignKeyGivesUpNoRule(t *testing.T) {
	m := prepare(t, setup{file: "accept_lost: [tenant, once, late]", schema: acct + `
		CREATE TABLE shop (id int PRIMARY KEY, a bigint CONSTRAINT tenant REFERENCES acct, b bigint CONSTRAINT once REFERENCES acct, c bigint CONSTRAINT late REFERENCES acct);
		CREATE TABLE pay (id int PRIMARY KEY, idem int CONSTRAINT once UNIQUE);
		CREATE TABLE notes (id int PRIMARY KEY); ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY tenant ON notes USING (id = 1)`})
	m.asAdmin("ALTER ROLE " + pgtest.Migrator + " BYPASSRLS")
	m.cli.Refused("tenant (rule of notes)", "start", "-f", m.file())
	m.fileLines = `accept_lost: [tenant, once, late, "tenant (rule of notes)", "tenant (foreign key of shop)", "once (foreign key of shop)"]`
	m.start()
	m.cli.Ready()

	m.sql("CREATE POLICY late ON notes USING (id = 2)")
	m.awaitBlocker("late (rule of notes)")
	m.cli.Refused("late (rule of notes)", "waive", "late")
	m.cli.Must("waive", "late (rule of notes)", "late (foreign key of shop)")
	m.cutover()
	m.insert("pay", map[string]any{"_id": 1, "idem": 1})
	if _, err := m.app.Collection("pay").InsertOne(t.Context(), map[string]any{"_id": 2, "idem": 1}); err == nil {
		t.Error("the foreign key's name waived the uniqueness rule")
	}
}
