package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestSkipPassesOverNumbersAndLeavesRoom(t *testing.T) {
	t.Parallel()
	f := prepared(t, sharedDatabase(t), `
		CREATE TABLE replayed (id bigserial PRIMARY KEY);
		CREATE TABLE twin (id bigint PRIMARY KEY DEFAULT nextval('replayed_id_seq'));
		CREATE SEQUENCE wide; CREATE TABLE narrow (id smallint PRIMARY KEY DEFAULT nextval('wide'));
		CREATE TABLE falling (id int GENERATED ALWAYS AS IDENTITY (INCREMENT -2 CACHE 10) PRIMARY KEY);
		CREATE SEQUENCE unrelated`)
	f.cutOver()
	f.ok(f.apply(f.put("replayed", 70)))
	f.move(side.Sealed)
	f.ok(f.side.Skip(t.Context(), 1_000_000))
	for sequence, next := range map[string]string{"replayed_id_seq": "1000071", "wide": "3278", "falling_id_seq": "-2000003", "unrelated": "1"} {
		f.want("SELECT nextval('"+sequence+"')", next)
	}
}
