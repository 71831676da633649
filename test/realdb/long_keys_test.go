package realdb

import (
	"crypto/rand"
	"encoding/base64"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestLongKeysThatTheSourceRefusesAreReported(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE link (url text PRIMARY KEY, n bigint);"})
	m.cutover()
	for _, size := range append(slices.Repeat([]int{9000}, 200), 190_000, 450_000, 1_700_000) {
		url := make([]byte, size)
		m.did(rand.Read(url))
		m.insert("link", bson.M{"_id": base64.StdEncoding.EncodeToString(url), "n": int64(1)})
	}
	m.asAdmin("UPDATE acct SET bal = 99 WHERE id = 50")
	m.awaitDrift(204)
	if found := m.mismatches(); len(found) != 204 || !slices.ContainsFunc(found, func(text string) bool { return len(text) > 2_000_000 && strings.HasPrefix(text, "link") }) {
		t.Errorf("verify lists %d keys: %.40q", len(found), found)
	}
	m.did(m.app.Collection("link").DeleteMany(t.Context(), bson.M{}))
	m.cli.Must("repair")
	m.rollback()
}
