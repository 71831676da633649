package realdb

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// newTargetUser makes a user of the target, and logs it in.
func (m *migration) newTargetUser(name string, roles ...any) *mongo.Database {
	m.Helper()
	m.ok(m.target.AddUser(m.Context(), name, roles...))
	return m.connect(strings.Replace(m.target.AppURL, "//"+mongotest.AppUser, "//"+name, 1))
}

func TestTargetUsersThatTheFileDoesNotNameAreFenced(t *testing.T) {
	m := prepare(t, setup{schema: acct, mongo: mongotest.Options{Shards: 2}})
	batch := m.newTargetUser("batch", "readWrite")
	m.start()
	m.wantTargetClosed(batch)
	early := m.newTargetUser("early", "readWrite")
	clitest.Eventually(t, "the new user to be fenced", func() bool {
		_, err := early.Collection("acct").CountDocuments(t.Context(), bson.M{})
		return err != nil
	})
	m.cutover()

	m.newTargetUser("everywhere", bson.M{"role": "readWriteAnyDatabase", "db": "admin"})
	m.cli.Refused("everywhere@"+m.target.Name, "rollback")
	m.ok(m.admin.RunCommand(t.Context(), bson.M{"dropUser": "everywhere"}).Err())

	next, acknowledged := m.newTargetUser("app_next", "readWrite"), []string{"0"}
	stop := m.repeat(func(ctx context.Context, n int) error {
		if _, err := next.Collection("acct").InsertOne(ctx, bson.M{"_id": int64(2000 + n)}); err == nil {
			acknowledged = append(acknowledged, fmt.Sprint(2000+n))
		}
		return nil
	})
	m.awaitDocuments(1, "acct", bson.M{"_id": 2010})
	m.rollback()
	stop()
	m.wantRows("SELECT count(*) FROM acct WHERE id IN ("+strings.Join(acknowledged, ",")+")", fmt.Sprintf("(%d)", len(acknowledged)-1))
	for _, user := range []*mongo.Database{batch, early, next} {
		m.wantTargetClosed(user)
	}
}

func TestAReadersOpenTransactionPausesNoWrite(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	reading, err := begin(t.Context(), m.admin)
	m.ok(err)
	m.ok(m.admin.Collection("acct").FindOne(reading, bson.M{}).Err())
	m.cli.Refused("open transaction", "cutover")
	if history := fmt.Sprint(m.cli.Status().History); strings.Contains(history, "gave up") {
		t.Fatalf("the source was frozen: %s", history)
	}
	m.ok(commit(reading))
	m.cutover()
}

// The roles cannot refuse a user whom Tidemark has not seen. So new ones keep coming throughout each switch.
func TestNoWriteOfAUserMadeDuringASwitchIsLost(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{Shards: 2}})
	m.switchBesideNewUsers("readWrite")
}

// switchBesideNewUsers cuts over and rolls back while users of some role are made, and each inserts a row.
func (m *migration) switchBesideNewUsers(role string) {
	m.wantNewUsersRefused(role, 400_000)
	acknowledged := []string{"0"}
	for i, verb := range []string{"cutover", "rollback"} {
		m.cli.Ready()
		stop := m.repeat(func(ctx context.Context, n int) error {
			if id := int64((1+i)*100_000 + n); m.insertsAsNewUser(ctx, role, id) {
				acknowledged = append(acknowledged, fmt.Sprint(id))
			}
			return nil
		})
		_, refused := m.cli.Run(verb) // a rollback is given up for a user who is made in its pause
		stop()
		if refused != 0 {
			m.switchOver(verb)
		}
	}
	m.wantNewUsersRefused(role, 300_000)
	m.wantRows("SELECT count(*) FROM acct WHERE id IN ("+strings.Join(acknowledged, ",")+")", fmt.Sprintf("(%d)", len(acknowledged)-1))
}

func TestNoWriteOfAUserMadeDuringALaterWavesSwitchIsLost(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves, mongo: mongotest.Options{Shards: 2}})
	m.moveWave("customers", appUsers)
	stopGateway := m.keepAdding("customers", "visits")
	m.cli.Refused("would stop \"payments@", "start", "-f", m.waveFile("acct", appUsers))

	for _, collection := range []string{"acct", "customers"} {
		m.addUserOf("only_"+collection, collection, "find", "insert", "update", "remove")
	}
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "dropUser", Value: "only_customers"}}).Err())
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "updateUser", Value: mongotest.AppUser}, {Key: "roles", Value: bson.A{"only_customers"}}}).Err())
	m.grantOnCluster(mongotest.AppUser, "bypassWriteBlockingMode")
	stopDriver := m.repeat(func(ctx context.Context, n int) error {
		// It is refused for the moment in which the block is set.
		return retry.Until(ctx, func() (bool, error) {
			_, err := m.app.Collection("customers").UpdateByID(ctx, 2, bson.M{"$set": bson.M{"visits": n + 1}})
			refusal, _ := errors.AsType[mongo.CommandError](err)
			return refusal.Code != 13, err
		})
	})
	if output, code := m.cli.Run("start", "-f", m.waveFile("acct", "app_users: [only_acct]")); code != 0 {
		t.Fatalf("a wave with its own login, whose file accepts no risk, does not start: %s", output)
	}
	m.cli.Ready()
	m.switchBesideNewUsers("only_acct")
	m.cutover()
	m.cli.Must("finish")
	m.wantDocuments(1, "customers", bson.M{"_id": 1, "visits": stopGateway()})
	m.wantDocuments(1, "customers", bson.M{"_id": 2, "visits": stopDriver()})
}

func (m *migration) wantNewUsersRefused(role string, first int64) {
	m.Helper()
	for id := first; id < first+20; id++ {
		if m.insertsAsNewUser(m.Context(), role, id) {
			m.Fatalf("the closed side acknowledged the insert of %d", id)
		}
	}
}

// insertsAsNewUser reports whether the target acknowledged the insert.
func (m *migration) insertsAsNewUser(ctx context.Context, role string, id int64) bool {
	user := m.newTargetUser(fmt.Sprint("user", id), role)
	_, err := user.Collection("acct").InsertOne(ctx, bson.M{"_id": id})
	_ = user.Client().Disconnect(ctx) // The test's end closes what this leaves.
	return err == nil
}
