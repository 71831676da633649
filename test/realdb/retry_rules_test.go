package realdb

import (
	"errors"
	"os"
	"regexp"
	"sync/atomic"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/lossy"
)

// creditAcrossARollback adds 100 to an account on the target. The reply is lost, and the driver finds out after a rollback.
func (m *migration) creditAcrossARollback(url string, account int) error {
	var sent atomic.Bool
	lost, result := make(chan struct{}), make(chan error, 1)
	rolledBack := make(chan struct{})
	app := m.connect(lossy.Through(m, url, lossy.Rule{
		Marker: "$inc",
		Skip:   func() int { return map[bool]int{false: 0, true: -1}[sent.Swap(true)] },
		Lost:   func() { close(lost); <-rolledBack },
	}))
	m.cutover()
	go func() {
		_, err := app.Collection("acct").UpdateByID(m.Context(), account, bson.M{"$inc": bson.M{"bal": 100}})
		result <- err
	}()
	select {
	case err := <-result:
		m.Fatalf("no reply was lost, and the write gave %v", err)
	case <-lost:
	}
	m.rollback()
	close(rolledBack)
	return <-result
}

func TestNoErrorThatTheManualCallsNotAppliedFollowsAnAppliedWrite(t *testing.T) {
	const unauthorized = 13
	m := migrate(t, setup{schema: acct, mongo: sharded})
	once := m.creditAcrossARollback(m.target.AppURL+"?retryWrites=false", 1)
	retried := m.creditAcrossARollback(m.target.AppURL, 2)
	m.wantRows("SELECT id, bal FROM acct WHERE bal <> 0 ORDER BY id", "(1,100) (2,100)")
	if !mongo.IsNetworkError(once) {
		t.Errorf("a write that was sent once gave %v, want a lost connection", once)
	}
	if failure, ok := errors.AsType[mongo.ServerError](retried); !ok || !failure.HasErrorCode(unauthorized) {
		t.Fatalf("a write that the driver sent again gave %v, want Unauthorized", retried)
	}
	manual, err := os.ReadFile("../../docs/mongodb.md")
	m.ok(err)
	// The table's last column is for a driver's defaults.
	if row := regexp.MustCompile("(?m)^\\| `Unauthorized` .*").Find(manual); !regexp.MustCompile(`\| Unknown \|$`).Match(row) {
		t.Errorf("Unauthorized followed an applied write, and the manual says: %s", row)
	}
}
