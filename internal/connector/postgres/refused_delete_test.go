package postgres_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestDeleteThatIsRefusedIsNamed(t *testing.T) {
	for name, index := range map[string]string{"replaced in place": "", "deleted first": "UNIQUE"} {
		t.Run(name, func(t *testing.T) {
			f := parallel(t, "CREATE TABLE entry (id int PRIMARY KEY, n int "+index+"); INSERT INTO entry VALUES (1, 1), (2, 2), (3, 3)")
			f.cutOver()
			// Replay lets no trigger fire but the fence's.
			f.exec(`CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'entries are kept'; END$$;
				CREATE TRIGGER tidemark_fence_keep BEFORE DELETE OR UPDATE ON entry FOR EACH ROW WHEN (OLD.id > 1) EXECUTE FUNCTION keep();
				ALTER TABLE entry ENABLE ALWAYS TRIGGER tidemark_fence_keep`)
			noSuchKey, deleted, replaced := f.remove("entry", 1<<40), f.remove("entry", 2), f.put("entry", 3, 30)
			err := f.apply(f.remove("entry", 1), noSuchKey, deleted, replaced)
			rejected, ok := errors.AsType[*side.RejectedError](err)
			f.require(ok && len(rejected.Rows) == 2, "got error %v", err)
			for i, change := range []side.Change{deleted, replaced} {
				f.require(slices.Equal(rejected.Rows[i].Key, change.Key) && !rejected.Rows[i].Collides, "got %+v", rejected.Rows)
			}
			f.ok(f.apply(f.remove("entry", 1), noSuchKey))
			f.want("SELECT string_agg(entry::text, '' ORDER BY id) FROM entry", "(2,2)(3,3)")
		})
	}
}
