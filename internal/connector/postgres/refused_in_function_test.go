package postgres_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestValueThatAFunctionCannotLookUpIsRefusedByItsKeyAlone(t *testing.T) {
	f := parallel(t, `CREATE FUNCTION words(lang text) RETURNS tsvector LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN to_tsvector(lang::regconfig, 'x'); END$$;
		CREATE TABLE memo (id int PRIMARY KEY, lang text); CREATE INDEX ON memo USING gin (words(lang))`)
	f.cutOver()
	for _, lang := range []string{"secret", "secret.a", "secret.a.b", "secret.a.b.c"} {
		err := f.apply(f.put("memo", 1, "english"), f.put("memo", 2, lang))
		rejected, ok := errors.AsType[*side.RejectedError](err)
		f.require(ok && len(rejected.Rows) == 1 && !strings.Contains(err.Error(), "secret"), "got error %v", err)
	}
}
