package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestTableThatLooksLikeACopyLosesNoColumnUnasked(t *testing.T) {
	m := migrate(t, setup{
		schema: "CREATE TABLE login (id int PRIMARY KEY, hash text); INSERT INTO login VALUES (1, 'secret')",
		file:   "mapping: {login: {columns: {hash: {exclude: true}}}}",
	})
	m.sql(`CREATE TABLE upload (id int PRIMARY KEY, hash text); INSERT INTO upload VALUES (1, 'sha');
		CREATE TABLE backup (id int PRIMARY KEY, hash text); INSERT INTO backup TABLE login`)
	m.awaitBlocker("`tidemark waive upload.hash`")
	m.awaitBlocker("`tidemark waive backup.hash`")
	m.cli.Must("waive", "backup.hash")
	m.cli.Refused(`will not get the column "upload.hash"`, "cutover")

	m.sql("ALTER TABLE upload ADD digest text; UPDATE upload SET digest = hash; ALTER TABLE upload DROP hash")
	m.awaitDocuments(1, "upload", bson.M{"digest": "sha"})
	m.cutover()
	if found := m.find("backup", bson.M{}); len(found) != 1 || strings.Contains(fmt.Sprint(found), "secret") {
		t.Errorf("the backup has %v", found)
	}
}

func TestRenamedTableLosesNoColumnThatOnlyAnotherExcludes(t *testing.T) {
	m := migrate(t, setup{
		schema: "CREATE TABLE login (id int PRIMARY KEY, hash text); CREATE TABLE file (id int PRIMARY KEY, hash text, secret text)",
		file:   "mapping: {login: {columns: {hash: {exclude: true}}}, file: {columns: {secret: {exclude: true}}}}",
	})
	m.sql("ALTER TABLE file RENAME TO upload")
	m.awaitBlocker("`tidemark waive upload.hash`")
	m.cli.Must("recopy", "file")
	m.cli.Must("waive", "upload.hash") // its own exclusion needs none
	m.cutover()
}
