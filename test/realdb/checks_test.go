package realdb

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// acctWithLostCheck has a check that no validator keeps, since it divides. So MongoDB takes a balance that PostgreSQL refuses.
const acctWithLostCheck = acct + "ALTER TABLE acct ADD CHECK (bal / 1 >= 0);"

// overdraws reports whether a plain driver can take 100 from an account. It gives them back.
func (m *migration) overdraws(id int) bool {
	m.Helper()
	_, err := m.app.Collection("acct").UpdateByID(m.Context(), id, bson.M{"$inc": bson.M{"bal": -100}})
	if failure, ok := errors.AsType[mongo.ServerError](err); ok && failure.HasErrorCode(codeValidationFailed) {
		return false
	}
	m.ok(err)
	m.did(m.app.Collection("acct").UpdateByID(m.Context(), id, bson.M{"$inc": bson.M{"bal": 100}}))
	return true
}

func TestNobodyOverdrawsPastACheck(t *testing.T) {
	m := prepare(t, setup{mongo: mongotest.Options{Shards: 2}, schema: acct + `ALTER TABLE acct ADD CHECK (bal >= 0);
		CREATE DOMAIN positive AS numeric(12, 2) CHECK (VALUE > 0); CREATE TABLE pay (id int PRIMARY KEY, amount positive)`})
	if listed := m.takeovers(); listed != nil {
		t.Errorf("check lists %q", listed)
	}
	m.startFromInit()
	take, give := gatewayOp("add", "acct", 1, `"bal": -100`), gatewayOp("add", "acct", 1, `"bal": 100`)
	refusals := func() (replies []string) {
		for _, ops := range [][]string{{take}, {take, give}, {take, gatewayOp("insert", "acct", 2, "")}, {take, gatewayOp("update", "pay", 2, "")},
			{gatewayOp("insert", "acct", 2, ""), take}, {gatewayOp("insert", "pay", 1, `"amount": "0"`)}} {
			replies = append(replies, regexp.MustCompile(`"code":"\w+"|constraint \\"\w+`).FindAllString(m.transact(ops...), -1)...)
		}
		return replies
	}
	m.cli.Ready()
	want := refusals()
	if len(want) != 10 {
		t.Fatalf("PostgreSQL gives %q", want)
	}
	wantRefused := func(when string) {
		t.Helper()
		if got := refusals(); !slices.Equal(got, want) || m.overdraws(2) {
			t.Errorf("%s, the gateway gives %q and not %q, or a driver overdraws", when, got, want)
		}
		m.expectReply(`"bal":0`, give, take)
	}
	m.cutover()
	wantRefused("after the cutover")
	if output := m.cli.Must("finish"); !strings.Contains(output, "acct") {
		t.Errorf("finish does not say that a validator stays:\n%s", output)
	}
	wantRefused("after finish")
}

func TestChecksThatComeAndGoHoldUpNoReplay(t *testing.T) {
	m := prepare(t, setup{schema: acct + "UPDATE acct SET bal = -5 WHERE id = 9; ALTER TABLE acct ADD CONSTRAINT old CHECK (bal >= 0) NOT VALID"})
	if listed := m.takeovers(); !slices.Equal(listed, []string{"check: old"}) {
		t.Errorf("check lists %q", listed)
	}
	const validate = `ALTER TABLE "public"."acct" VALIDATE CONSTRAINT "old"`
	if output := m.cli.Must("check", "-f", m.file()); !strings.Contains(output, validate) {
		t.Errorf("check does not say how to have it kept:\n%s", output)
	}
	m.start()
	m.cutover()
	m.wantDocuments(1, "acct", bson.M{"bal": -5})
	m.set("acct", 9, bson.M{"bal": 0})
	m.awaitTrue("min(bal) = 0 FROM acct")
	m.followed(func() { m.sql(validate) })
	if m.awaitSchema(); m.overdraws(1) {
		t.Error("a check that has been validated lets an overdraft through")
	}
	m.sql("ALTER TABLE acct DROP CONSTRAINT old")
	clitest.Eventually(t, "the check to go", func() bool { return m.overdraws(1) })
	m.set("acct", 1, bson.M{"bal": 0})
	m.awaitTrue("min(bal) = 0 FROM acct")
	m.sql("ALTER TABLE acct ADD CONSTRAINT new CHECK (bal >= 0)")
	m.awaitSchema()
	if m.overdraws(1) {
		t.Error("a check that came after the cutover lets an overdraft through")
	}
	m.rollback()
	m.sql("ALTER TABLE acct DROP CONSTRAINT new; UPDATE acct SET bal = -7 WHERE id = 3")
	m.awaitDocuments(1, "acct", bson.M{"bal": -7})
	m.cutover()
}

func TestCheckBlocksACutoverWhereTheValidatorIsTheUsersOwn(t *testing.T) {
	m := prepare(t, setup{schema: acct + "ALTER TABLE acct ADD CONSTRAINT covered CHECK (bal >= 0)"})
	m.startFromInit()
	m.cli.Ready()
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "collMod", Value: "acct"}, {Key: "validator", Value: bson.M{"bal": bson.M{"$exists": true}}}}).Err())
	m.cli.Barrier()
	m.cli.Refused("tidemark waive covered", "cutover")
	m.cli.Must("waive", "covered")
	m.cutover()

	// The built-in target has no validators. Reading the check waits for no lock on its table.
	locker := m.pg.Connect(t, pgtest.App)
	m.did(locker.Exec(t.Context(), "BEGIN; LOCK TABLE acct"))
	if text := m.cli.Must("init", "--source", m.sourceURL, "--target", "docstore://127.0.0.1:1"); !strings.Contains(text, "- covered") {
		t.Errorf("init does not list the check:\n%s", text)
	}
}

func TestMigrationOfTheLastReleaseGetsItsChecksAndNamesNoTakeover(t *testing.T) {
	m := prepare(t, setup{schema: acct + "ALTER TABLE acct ADD CHECK (bal >= 0), ADD parent bigint REFERENCES acct, ALTER note SET DEFAULT 'x'"})
	m.restartAs(clitest.Release(t, "v0.4.0"), (*local.Node).Wipe)
	if output, code := m.cli.Run("start", "-f", m.file()); code != 0 {
		t.Fatal(output)
	}
	m.cutover()
	m.restartAs(clitest.Binary)
	if m.awaitSchema(); m.overdraws(1) {
		t.Error("a driver overdraws after the upgrade")
	}
	m.rollback()
	m.cutover()
	m.cli.Must("finish")
}

func TestDriverWritesNoWrongGeneratedValue(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE line (id int PRIMARY KEY, v int, price numeric(6, 2), twice int GENERATED ALWAYS AS (v * 2) STORED,
		rounded numeric(9, 1) GENERATED ALWAYS AS (v * price) STORED); INSERT INTO line VALUES (1, 1, 0.25)`})
	m.cutover()
	for _, fields := range []bson.M{{"v": 5}, {"twice": 3}} {
		m.wantInvalid("write the generated column")(m.app.Collection("line").UpdateByID(t.Context(), 1, bson.M{"$set": fields}))
	}
	m.set("line", 1, bson.M{"v": 5, "twice": 10})
	m.expectReply(`"twice":10`, gatewayOp("get", "line", 1, ""))
	m.insert("line", bson.M{"_id": 2, "v": 2})
	m.rollback()
	m.wantRows("SELECT twice FROM line ORDER BY id", "(10) (4)")
}
