package realdb

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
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
	m.wantNewUsersRefused(400_000)
	acknowledged := []string{"0"}
	for i, verb := range []string{"cutover", "rollback"} {
		m.cli.Ready()
		stop := m.repeat(func(ctx context.Context, n int) error {
			if id := int64((1+i)*100_000 + n); m.insertsAsNewUser(ctx, id) {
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
	m.wantNewUsersRefused(300_000)
	m.wantRows("SELECT count(*) FROM acct WHERE id IN ("+strings.Join(acknowledged, ",")+")", fmt.Sprintf("(%d)", len(acknowledged)-1))
}

// A later wave has no write block. Until a rollback has shut the collections, such a write is taken, and must go on record.
func TestNoWriteOfAUserMadeDuringALaterWavesSwitchGoesUnnoticed(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves, mongo: mongotest.Options{Shards: 2}})
	m.moveWave("customers", appUsers)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Ready()
	var acknowledged []int64
	// A user who writes at once is nearly always ahead of the roles.
	for n := range int64(100) {
		if m.insertsAsNewUser(m.Context(), 400_000+n) {
			acknowledged = append(acknowledged, 400_000+n)
			break
		}
	}
	var dismissed []string
	for i, verb := range []string{"cutover", "rollback"} {
		stop := m.repeat(func(ctx context.Context, n int) error {
			if id := int64((1+i)*100_000 + n); m.insertsAsNewUser(ctx, id) {
				acknowledged = append(acknowledged, id)
			}
			return nil
		})
		_, refused := m.cli.Run(verb) // their writes to a closed side are drift
		stop()
		if refused != 0 {
			m.cli.Run("verify")
			m.cli.Must("repair")
			dismissed = append(dismissed, m.foreignWrites("dismiss")...)
			m.switchOver(verb)
		}
	}
	clitest.Eventually(t, "the collection to be shut", func() bool {
		shut, err := m.admin.ListCollectionSpecifications(t.Context(), bson.M{"name": "acct", "options.validationLevel": "strict"})
		return err == nil && len(shut) == 1
	})
	m.wantNewUsersRefused(300_000)
	var verdict error
	foreign := strings.Join(append(dismissed, m.foreignWrites("verify")...), "\n")
	for _, id := range acknowledged {
		if m.text(fmt.Sprint("SELECT count(*) FROM acct WHERE id = ", id)) == "(1)" {
			continue
		}
		if verdict = fmt.Errorf("the insert of %d was acknowledged, and is not on the live side", id); !strings.Contains(foreign, fmt.Sprintf("target put [%d]", id)) {
			t.Errorf("%v, nor on record", verdict)
		}
	}
	knownbug.Expect(t, "a new MongoDB user writes to a later wave's closed side that is not yet shut", "is not on the live side", verdict)
}

func (m *migration) wantNewUsersRefused(first int64) {
	m.Helper()
	for id := first; id < first+20; id++ {
		if m.insertsAsNewUser(m.Context(), id) {
			m.Fatalf("the closed side acknowledged the insert of %d", id)
		}
	}
}

// insertsAsNewUser reports whether the target acknowledged the insert.
func (m *migration) insertsAsNewUser(ctx context.Context, id int64) bool {
	user := m.newTargetUser(fmt.Sprint("user", id), "readWrite")
	_, err := user.Collection("acct").InsertOne(ctx, bson.M{"_id": id})
	_ = user.Client().Disconnect(ctx) // The test's end closes what this leaves.
	return err == nil
}
