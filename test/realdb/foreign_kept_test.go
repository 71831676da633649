package realdb

import (
	"errors"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestForeignWriteThatWasNotDismissedOutlastsTheNextStart(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.did(m.admin.Collection("acct").UpdateByID(t.Context(), int64(1), bson.M{"$set": bson.M{"bal": int64(77)}}))
	m.wantForeign("verify", 1)
	m.cli.Must("abort")
	m.start()
	m.cli.Ready()
	m.wantForeign("verify", 0)
	if got := m.kept(); !slices.Equal(got, []string{`target acct {"bal":77}`}) {
		t.Errorf("kept %q", got)
	}
}

func TestForeignWriteThatWasOverwrittenFailsVerify(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.did(m.admin.Collection("acct").UpdateByID(t.Context(), int64(1), bson.M{"$set": bson.M{"bal": int64(77)}}))
	m.cli.Must("repair")
	m.wantForeign("verify", 1)
	var verdict error
	if _, code := m.cli.Run("verify"); code == 0 {
		verdict = errors.New("verify exits 0 over a foreign write")
	}
	knownbug.Expect(t, "a foreign write fails no verify and blocks no switch", "exits 0", verdict)
}
