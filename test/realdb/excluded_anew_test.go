package realdb

import (
	"context"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func migrateLogins(t *testing.T) *migration {
	m := migrate(t, setup{
		schema: "CREATE TABLE login (id int PRIMARY KEY, age int CHECK (age / 1 >= 0), hash text); INSERT INTO login VALUES (1, 1, 'old'), (2, 2, 'kept')",
		file:   "mapping: {login: {columns: {hash: {exclude: true}}}}",
	})
	m.cutover()
	return m
}

func TestNewRowThatIsFirstRefusedGetsNoExcludedValue(t *testing.T) {
	m := migrateLogins(t)
	session, err := m.app.Client().StartSession()
	m.ok(err)
	defer session.EndSession(t.Context())
	m.did(session.WithTransaction(t.Context(), func(ctx context.Context) (any, error) {
		if _, err := m.app.Collection("login").DeleteOne(ctx, bson.M{"_id": 1}); err != nil {
			return nil, err
		}
		return m.app.Collection("login").InsertOne(ctx, bson.M{"_id": 1, "age": -1})
	}))
	m.set("login", 2, bson.M{"age": -2})
	m.awaitMismatches("login [1]", "login [2]")
	m.set("login", 1, bson.M{"age": 30})
	m.set("login", 2, bson.M{"age": 31})
	m.awaitMismatches()
	m.rollback()
	m.wantRows("SELECT * FROM login ORDER BY id", "(1,30,) (2,31,kept)")
}

func TestNewRowOfAHaltedTableGetsNoExcludedValue(t *testing.T) {
	m := migrateLogins(t)
	m.asAdmin("ALTER TABLE login ALTER age TYPE numeric")
	m.awaitHalt("login")
	m.remove("login", 1)
	m.insert("login", bson.M{"_id": 1, "age": 1}, bson.M{"_id": 3})
	m.remove("login", 3)
	m.cli.Must("recopy", "login")
	m.rollback()
	m.wantRows("SELECT * FROM login ORDER BY id", "(1,1,) (2,2,kept)")

	// The deletion is not held against a value that the new row is given later.
	m.sql("UPDATE login SET hash = 'new' WHERE id = 1")
	m.cutover()
	m.cli.Must("recopy", "login")
	m.rollback()
	m.wantRows("SELECT * FROM login ORDER BY id", "(1,1,new) (2,2,kept)")
}

func TestNewRowThatReplayNeverReadsGetsNoExcludedValue(t *testing.T) {
	m := migrateLogins(t)
	m.killWorkers()
	m.remove("login", 1)
	m.insert("login", bson.M{"_id": 1, "age": 1})
	m.cli.Must("recopy")
	m.startWorkers()
	m.rollback()
	m.wantRows("SELECT * FROM login ORDER BY id", "(1,1,) (2,2,kept)")
}

func (m *migration) loseTargetLogOf(write func()) {
	m.cli.Ready()
	m.killWorkers()
	write()
	m.ok(m.mongo.Sets[0].Reinitiate(m.Context()))
}

func TestNewRowWhoseLogIsLostGetsNoExcludedValue(t *testing.T) {
	m := migrateLogins(t)
	m.loseTargetLogOf(func() {
		m.remove("login", 1)
		m.insert("login", bson.M{"_id": 1, "age": 1})
	})
	m.startWorkers()
	m.awaitBlocker("initiated again")
	m.cli.Refused("--reset-excluded", "recopy")
	m.cli.Refused("both kept and reset", "recopy", "--keep-excluded", "login", "--reset-excluded", "login")
	m.cli.Refused(`no table "other"`, "recopy", "--reset-excluded", "other")
	m.cli.Must("recopy", "--reset-excluded", "login")
	m.rollback()
	m.wantRows("SELECT * FROM login ORDER BY id", "(1,1,) (2,2,kept)")
}

func TestExcludedValuesAreNotKeptUnderAKeyThatIsSeenToBeUsedAgain(t *testing.T) {
	for want, wayOn := range map[string][]string{"(1,1,) (2,2,kept)": {"--reset-excluded", "login"}, "(1,1,old) (2,2,kept)": {"--keep-excluded", "login", "--accept-loss", "login"}} {
		t.Run(wayOn[0], func(t *testing.T) {
			m := migrateLogins(t)
			m.loseTargetLogOf(func() {
				m.remove("login", 1)
				m.insert("login", bson.M{"_id": 1, "age": 1})
			})
			m.cli.Must("recopy", "--keep-excluded", "login")
			m.startWorkers()
			m.awaitBlocker("could keep a deleted row's")
			m.cli.Must(append([]string{"recopy"}, wayOn...)...)
			m.rollback()
			m.wantRows("SELECT * FROM login ORDER BY id", want)
		})
	}
}

func TestResetOfExcludedValuesThatCannotTellTheNewRowsIsRefused(t *testing.T) {
	for want, wayOn := range map[string][]string{"(1,1,old) (2,2,kept)": {"--keep-excluded", "login", "--accept-loss", "login"}, "(1,1,) (2,2,)": {"--reset-excluded", "login", "--accept-loss", "login"}} {
		t.Run(wayOn[0], func(t *testing.T) {
			m := migrateLogins(t)
			m.loseTargetLogOf(func() { // The server numbers them anew, as in a restore.
				m.did(m.app.Collection("login").DeleteMany(t.Context(), bson.M{}))
				m.insert("login", bson.M{"_id": 1, "age": 1}, bson.M{"_id": 2, "age": 2})
			})
			m.cli.Must("recopy", "--reset-excluded", "login")
			m.startWorkers()
			m.awaitBlocker("from every row")
			m.cli.Must(append([]string{"recopy"}, wayOn...)...)
			m.rollback()
			m.wantRows("SELECT * FROM login ORDER BY id", want)
		})
	}
}

func TestKeptExcludedValuesGoToNoNewRowOfARestoredCollection(t *testing.T) {
	m := migrateLogins(t)
	m.loseTargetLogOf(func() { // The server numbers them anew, as in a restore. Only the first is a new row.
		m.did(m.app.Collection("login").DeleteMany(t.Context(), bson.M{}))
		m.insert("login", bson.M{"_id": 1, "age": 30}, bson.M{"_id": 2, "age": 2})
	})
	m.cli.Must("recopy", "--keep-excluded", "login")
	m.startWorkers()
	m.awaitBlocker("could keep a deleted row's excluded values, because nothing shows")
	m.cli.Refused("could keep a deleted row's", "rollback")
	m.wantRows("SELECT * FROM login ORDER BY id", "(1,1,old) (2,2,kept)")
	m.cli.Must("recopy", "--reset-excluded", "login", "--accept-loss", "login")
	m.rollback()
	m.wantRows("SELECT * FROM login ORDER BY id", "(1,30,) (2,2,)")
}

func TestRecopyThatFindsTheLogLostAsksAboutExcludedValues(t *testing.T) {
	m := migrateLogins(t)
	m.loseTargetLogOf(func() { m.set("login", 2, bson.M{"age": 3}) })
	m.cli.Must("recopy")
	m.startWorkers()
	m.awaitBlocker("--keep-excluded")
	m.cli.Must("recopy", "--keep-excluded", "login")
	m.rollback()
	m.wantRows("SELECT * FROM login ORDER BY id", "(1,1,old) (2,3,kept)")
}

func TestRecopyOfARestoredSourceTakesNoForeignDeletionForTheApplications(t *testing.T) {
	m := migrateLogins(t)
	m.rollback()
	m.did(m.admin.Collection("login").DeleteOne(t.Context(), bson.M{"_id": 1}))
	m.awaitMismatches("login [1]")
	m.cli.Must("repair")
	m.cli.Must("dismiss")
	putBack := m.keepPostgres()
	m.cutover()
	putBack()
	m.awaitBlocker("lost data")
	m.cli.Must("recopy")
	m.rollback()
	m.wantRows("SELECT * FROM login ORDER BY id", "(1,1,old) (2,2,kept)")
}

func TestRecopyPassesOverADeletedKeyThatPostgresCannotRead(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE fee (id serial, amount money, PRIMARY KEY (id, amount)); INSERT INTO fee (amount) VALUES (1)"})
	m.cutover()
	m.cli.Ready()
	m.killWorkers()
	for id, amount := range map[int32]string{5: "lots", 7: "$2.00"} {
		key := bson.D{{Key: "id", Value: id}, {Key: "amount", Value: amount}}
		m.insert("fee", bson.M{"_id": key})
		m.remove("fee", key)
	}
	m.cli.Must("recopy")
	m.startWorkers()
	m.rollback()
	m.wantRows("SELECT nextval('fee_id_seq') > 7", "(t)")
}
