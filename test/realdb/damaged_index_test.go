package realdb

import (
	"crypto/md5"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// wordTable has a key under a collation of its own. Every fifth starts with a character that a later order passes over.
func wordTable(rows int) string {
	return fmt.Sprintf(`
		CREATE COLLATION words (provider = icu, locale = 'en');
		CREATE TABLE word (k text COLLATE words PRIMARY KEY, n int);
		INSERT INTO word SELECT CASE WHEN g %% 5 = 0 THEN '_' ELSE '' END || md5(g::text), g FROM generate_series(1, %d) g;`, rows)
}

// reorder stands in for an upgrade of the library, which every session starts after.
func (m *migration) reorder(more string) {
	m.asAdmin("UPDATE pg_collation SET colllocale = 'en-u-ka-shifted'"+more+" WHERE collname = 'words'",
		"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tidemark' AND backend_type = 'client backend'")
}

// behindTheIndex runs a statement that an index never hears of.
func (m *migration) behindTheIndex(index, statement string) {
	ready := "UPDATE pg_index SET indisready = %t WHERE indexrelid = '" + index + "'::regclass"
	m.asAdmin(fmt.Sprintf(ready, false), statement, fmt.Sprintf(ready, true))
}

func TestCollationOfAnotherVersionIsRefusedByName(t *testing.T) {
	m := prepare(t, setup{schema: wordTable(200)})
	m.reorder(", collversion = '1.0'")
	m.cli.Refused("collation public.words", "start", "-f", m.file())
	output, _ := m.cli.Run("check", "-f", m.file())
	m.sql(regexp.MustCompile(`REINDEX .*`).FindString(output))
	m.start()
	m.cli.Ready()
	m.wantDocuments(200, "word", bson.M{})

	m.asAdmin("UPDATE pg_collation SET collversion = '1.0' WHERE collname = 'words'")
	m.cli.Refused("word", "cutover")
	m.awaitBlocker("collation public.words")
	m.cli.Refused("collation public.words", "recopy", "word")
	m.wantDocuments(200, "word", bson.M{})
}

func TestDamagedKeyIndexNeverGivesACleanProof(t *testing.T) {
	m := prepare(t, setup{schema: wordTable(200) + acct + `
		CREATE TABLE twice (id int PRIMARY KEY, n int); INSERT INTO twice VALUES (1, 1);
		CREATE TABLE pay (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE pay_a PARTITION OF pay FOR VALUES FROM (0) TO (10); CREATE TABLE pay_b PARTITION OF pay DEFAULT;
		INSERT INTO pay SELECT generate_series(1, 200000)`})
	m.reorder("")
	m.behindTheIndex("acct_pkey", "INSERT INTO acct VALUES (5000)")
	m.behindTheIndex("twice_pkey", "INSERT INTO twice VALUES (1, 2)")
	m.behindTheIndex("pay_b_pkey", "INSERT INTO pay VALUES (-1)")
	m.start()
	tables := []string{"word", "acct", "twice", "pay"}
	for _, table := range tables {
		m.awaitBlocker(`table "` + table + `" is halted: the index of its key is damaged`)
	}
	m.cli.Refused("halted", "cutover")
	m.sql("DELETE FROM twice WHERE n = 2; DELETE FROM pay WHERE id > 100")
	for _, table := range tables {
		m.sql("REINDEX TABLE " + strings.Replace(table, "pay", "pay_b", 1))
	}
	m.cli.Refused("halted", "cutover") // the index is sound, but the copy was made through a damaged one
	m.cli.Must(append([]string{"recopy"}, tables...)...)
	m.prove()
}

func TestDamagedKeyIndexDeletesNoDocument(t *testing.T) {
	const rows = 20_000
	m := migrate(t, setup{schema: wordTable(rows)})
	halted := func() {
		t.Helper()
		clitest.Eventually(t, "a halt", func() bool { return m.cli.Status().Phase == api.Halted })
		m.awaitHalt("word")
		m.wantDocuments(rows, "word", bson.M{})
	}
	// With drift on record, repair has work to do, and would look these keys up through the index.
	m.did(m.admin.Collection("word").UpdateMany(t.Context(), bson.M{"n": bson.M{"$lte": 500}}, bson.M{"$inc": bson.M{"n": -1}}))
	clitest.Eventually(t, "the drift to show", func() bool { return m.cli.Status().Drift == 500 })
	m.reorder("")
	clitest.Eventually(t, "repair to refuse", func() bool {
		output, _ := m.cli.Run("repair")
		return strings.Contains(output, "damaged")
	})
	halted()
	for _, command := range [][]string{{"recopy", "word"}, {"recopy"}} {
		m.cli.Must(command...)
		halted()
	}
	m.sql("REINDEX TABLE word")
	m.cli.Must("recopy", "word")
	m.wantForeign("dismiss", 500)
	m.prove()
}

func TestRowsThatBreakAClaimedRuleHaltTheCopyByName(t *testing.T) {
	m := prepare(t, setup{schema: acct + "CREATE UNIQUE INDEX paid_once ON acct (bal) WHERE note = 'paid'"})
	m.behindTheIndex("paid_once", "UPDATE acct SET note = 'paid' WHERE id < 3")
	m.start()
	m.awaitBlocker(`the index "paid_once" cannot be built`)
	if blockers := fmt.Sprint(m.cli.Status().Blockers); !strings.Contains(blockers, "[1]") || !strings.Contains(blockers, "[2]") {
		t.Errorf("the rows are not named in %s", blockers)
	}
	m.cli.Must("waive", "paid_once")
	m.cutover()
	m.wantDocuments(2, "acct", bson.M{"note": "paid"})
}

func TestKeyIndexDamagedAfterTheCutoverBringsNoDeletedRowBack(t *testing.T) {
	m := migrate(t, setup{schema: wordTable(200)})
	m.cutover()
	m.cli.Ready()
	m.reorder("")
	m.did(m.app.Collection("word").DeleteMany(t.Context(), bson.M{"n": bson.M{"$lte": 100}}))
	m.cli.Refused("damaged", "verify")
	m.cli.Refused("damaged", "rollback")
	m.cli.Must("recopy", "word")
	m.awaitHalt("word")
	m.asAdmin("REINDEX TABLE word")
	m.cli.Refused("halted", "rollback")
	m.cli.Must("recopy", "word")
	m.rollback()
	m.wantRows("SELECT count(*), min(n) FROM word", "(100,101)")
}

func TestReindexBeforeTheAuditBringsNoDeletedRowBack(t *testing.T) {
	m := migrate(t, setup{schema: wordTable(200)})
	m.cutover()
	m.cli.Ready()
	// The notes of missed rows are kept from the audit until the index has been rebuilt.
	m.asAdmin(`CREATE TABLE _tidemark.held (LIKE _tidemark.misses); GRANT ALL ON _tidemark.held TO PUBLIC;
		CREATE FUNCTION _tidemark.hold_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO _tidemark.held SELECT NEW.*; RETURN NULL; END';
		CREATE TRIGGER hold BEFORE INSERT ON _tidemark.misses FOR EACH ROW EXECUTE FUNCTION _tidemark.hold_note();
		ALTER TABLE _tidemark.misses ENABLE REPLICA TRIGGER hold`)
	m.reorder("")
	m.did(m.app.Collection("word").DeleteMany(t.Context(), bson.M{"n": bson.M{"$lte": 100}}))
	clitest.Eventually(t, "a miss or a halt", func() bool {
		return m.text("SELECT EXISTS (TABLE _tidemark.held)") == "(t)" || m.cli.Status().Phase == api.Halted
	})
	m.cli.Run("verify")
	m.asAdmin("REINDEX TABLE word", "INSERT INTO _tidemark.misses TABLE _tidemark.held; DROP TRIGGER hold ON _tidemark.misses")
	m.cli.Refused("", "rollback") // over the halt, or because that came meanwhile
	m.awaitBlocker("damaged")
	m.cli.Must("recopy", "word")
	m.rollback()
	m.wantRows("SELECT count(*), min(n) FROM word", "(100,101)")
}

func TestKeyIndexDamagedAfterTheCutoverHaltsAtEveryKindOfWrite(t *testing.T) {
	t.Parallel()
	writes := map[string][]mongo.WriteModel{}
	for n := 1; n <= 200; n++ {
		key := fmt.Sprintf("%x", md5.Sum(fmt.Append(nil, n)))
		if n%5 == 0 {
			key = "_" + key
		}
		id, document := bson.M{"_id": key}, bson.M{"_id": key, "n": -n}
		writes["update"] = append(writes["update"], mongo.NewUpdateOneModel().SetFilter(id).SetUpdate(bson.M{"$set": bson.M{"n": -n}}))
		writes["replace"] = append(writes["replace"], mongo.NewReplaceOneModel().SetFilter(id).SetReplacement(document))
		writes["insert anew"] = append(writes["insert anew"], mongo.NewDeleteOneModel().SetFilter(id), mongo.NewInsertOneModel().SetDocument(document))
	}
	for kind, models := range writes {
		t.Run(kind, func(t *testing.T) {
			m := migrate(t, setup{schema: wordTable(200)})
			m.cutover()
			m.cli.Ready()
			m.reorder("")
			m.did(m.app.Collection("word").BulkWrite(t.Context(), models))
			m.cli.Refused("damaged", "verify")
			m.cli.Refused("damaged", "rollback")
		})
	}
}

func TestSoundIndexBesideADamagedKeyIndexLetsNoRowDouble(t *testing.T) {
	m := migrate(t, setup{schema: wordTable(200) + "CREATE INDEX second ON word (k)"})
	m.cutover()
	m.cli.Ready()
	m.reorder("")
	m.asAdmin("REINDEX INDEX second")
	m.rewriteDocuments()
	// Which index the planner takes decides between a halt and a rollback. Either is right.
	if output, _ := m.cli.Run("rollback"); !strings.Contains(output, "damaged") {
		m.wantRows("SELECT count(*) FROM word", "(200)")
	}
}

func TestSoundTrafficOnTheWayBackAsksForNoAudit(t *testing.T) {
	m := migrate(t, setup{schema: acctWithLostCheck})
	m.cutover()
	m.asAdmin(`CREATE SEQUENCE _tidemark.noted; GRANT ALL ON _tidemark.noted TO PUBLIC;
		ALTER TABLE _tidemark.misses ADD n int8 DEFAULT nextval('_tidemark.noted')`)
	ctx, accounts := t.Context(), m.app.Collection("acct")
	for id := int64(2000); id < 2100; id++ {
		for range 2 {
			m.insert("acct", bson.M{"_id": id, "bal": int64(1)})
			m.did(accounts.UpdateByID(ctx, id, bson.M{"$inc": bson.M{"bal": 1}}))
			m.did(accounts.ReplaceOne(ctx, bson.M{"_id": id}, bson.M{"bal": int64(5)}))
			m.did(accounts.DeleteOne(ctx, bson.M{"_id": id}))
		}
		m.did(accounts.DeleteOne(ctx, bson.M{"_id": id - 1999}))
	}
	// PostgreSQL refuses these, so it rightly has no row when they are put right.
	m.insert("acct", bson.M{"_id": int64(3000), "bal": int64(-1)}, bson.M{"_id": int64(3001), "bal": int64(-1)})
	clitest.Eventually(t, "the drift to show", func() bool { return m.cli.Status().Drift == 2 })
	m.did(accounts.ReplaceOne(ctx, bson.M{"_id": int64(3000)}, bson.M{"bal": int64(1)}))
	m.did(accounts.DeleteOne(ctx, bson.M{"_id": int64(3001)}))
	m.rollback()
	m.wantRows("SELECT count(*) FROM acct", "(901)")
	m.wantRows("SELECT is_called FROM _tidemark.noted", "(f)")
}
