package postgres_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
)

// A description that rested on another catalog would be kept for a minute after that had changed.
func TestEveryCatalogThatIsReadIsVersioned(t *testing.T) {
	f := parallel(t, "")
	catalogs := strings.Fields(f.text("SELECT string_agg(relname, ' ') FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r'"))
	var files []string
	for _, pattern := range []string{"catalog/*.go", "sql/*", "*/sql/*"} {
		more, err := filepath.Glob(pattern)
		f.ok(err)
		files = append(files, more...)
	}
	// These are covered by other means, or read only at the start. A table's rights in pg_shdepend change with its row in pg_class or pg_attribute,
	// and the roles in pg_authid are versioned through pg_roles.
	covered := append([]string{"pg_subscription", "pg_largeobject_metadata", "pg_shdepend", "pg_authid"}, state.VersionedCatalogs...)
	for _, file := range files {
		text, err := os.ReadFile(file)
		f.ok(err)
		for _, name := range regexp.MustCompile(`\bpg_\w+`).FindAllString(string(text), -1) {
			f.require(!slices.Contains(catalogs, name) || slices.Contains(covered, name), "%s reads %s, which is not in state.VersionedCatalogs", file, name)
		}
	}
}

func TestTablesAreDescribedAgainOnlyWhenACatalogChanges(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "shared_preload_libraries = pg_stat_statements"), acct)
	f.admin("CREATE EXTENSION pg_stat_statements")
	describe := func() (tables, queries string) {
		described, _, err := f.side.Describe(f.ctx, nil)
		f.ok(err)
		f.ok(f.side.Rehearse(f.ctx))
		return fmt.Sprint(described[0].Columns), f.text("SELECT sum(calls) FROM pg_stat_statements WHERE query ~ 'RECURSIVE'")
	}
	describe()
	tables, queries := describe()
	f.exec("UPDATE acct SET bal = 1")
	again, more := describe()
	f.require(again == tables && more == queries, "%s queries became %s", queries, more)
	f.exec("ALTER TABLE acct ADD extra int")
	again, _ = describe()
	f.require(again != tables, "the new column was missed")
}
