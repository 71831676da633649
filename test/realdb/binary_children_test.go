package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestEmbeddedRowsWithBinaryColumnsSwitchAndKeepTheirSubtype(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE bill (id int PRIMARY KEY);
		CREATE TABLE page (bill int REFERENCES bill, n int, scan bytea, PRIMARY KEY (bill, n));
		CREATE TABLE seal (bill int PRIMARY KEY REFERENCES bill, mark bytea);
		CREATE TABLE stamp (bill int, n int, ink bytea, PRIMARY KEY (bill, n), FOREIGN KEY (bill, n) REFERENCES page);
		INSERT INTO bill VALUES (1), (2); INSERT INTO page VALUES (1, 1, 'a'), (1, 2, NULL); INSERT INTO seal VALUES (1, 'b'); INSERT INTO stamp VALUES (1, 2, 'c')`,
		file: "mapping: {page: {embed: {in: bill}}, seal: {embed: {in: bill, one: true}}, stamp: {embed: {in: page, one: true}}}"})
	m.cutover()
	for _, field := range []string{"page.1.scan", "seal.mark", "page.1.stamp.ink"} {
		m.wantInvalid("failed validation")(m.app.Collection("bill").UpdateByID(t.Context(), 1, bson.M{"$set": bson.M{field: bson.Binary{Subtype: 128, Data: []byte("z")}}}))
		m.set("bill", 1, bson.M{field: []byte("z")})
	}
	m.insert("bill", bson.M{"_id": 3, "page": bson.A{}, "seal": nil})
	m.rollback()
	m.wantRows("SELECT scan = 'z', mark = 'z', ink = 'z' FROM page JOIN stamp USING (bill, n) JOIN seal USING (bill)", "(t,t,t)")
}
