package spec

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

// toolTables has the tool that keeps each table, in any schema. Such a tool changes PostgreSQL's
// schema, so it has to go on reading and writing its table there while the target is live.
var toolTables = map[string]string{
	"schema_migrations": "Rails, Ecto, golang-migrate or dbmate", "ar_internal_metadata": "Rails", "django_migrations": "Django", "alembic_version": "Alembic",
	"flyway_schema_history": "Flyway", "databasechangelog": "Liquibase", "databasechangeloglock": "Liquibase",
	"gorp_migrations": "sql-migrate", "goose_db_version": "goose", "atlas_schema_revisions": "Atlas", "bun_migrations": "Bun", "bun_migration_locks": "Bun",
	"knex_migrations": "Knex", "knex_migrations_lock": "Knex", "_prisma_migrations": "Prisma", "sequelizemeta": "Sequelize", "typeorm_metadata": "TypeORM",
	"pgmigrations": "node-pg-migrate", "__drizzle_migrations": "Drizzle", "mikro_orm_migrations": "MikroORM", "kysely_migration": "Kysely", "kysely_migration_lock": "Kysely",
	"__efmigrationshistory": "Entity Framework", "doctrine_migration_versions": "Doctrine", "phinxlog": "Phinx",
	"__diesel_schema_migrations": "Diesel", "_sqlx_migrations": "SQLx", "seaql_migrations": "SeaORM", "refinery_schema_history": "refinery",
	"_yoyo_log": "yoyo", "_yoyo_migration": "yoyo", "_yoyo_version": "yoyo", "yoyo_lock": "yoyo",
}

// toolShapes is toolTables for the names that an application may use too, each with its columns.
var toolShapes = map[string]string{
	"migrations: id, migration, batch": "Laravel", "migrations: id, timestamp, name": "TypeORM", "migrations: id, applied_at": "sql-migrate",
	"schema_version: installed_rank, version, description, type, script, checksum, installed_by, installed_on, execution_time, success": "Flyway",
}

// toolPatterns is toolTables for the tools that have a schema of their own.
var toolPatterns = map[string]string{"partman.template_*": "pg_partman", "sqitch.*": "Sqitch"}

// ToolTableNames lists, in lower case, the names that only a schema tool's table has.
func ToolTableNames() []string { return slices.Collect(maps.Keys(toolTables)) }

// ToolTable is an entry of exclude_tables that leaves a schema tool its table. Tool is empty if it is unsure whether there is one.
type ToolTable struct{ Entry, Tool string }

// ToolTables finds them among a source's tables. One that cannot be migrated may have only its name.
func ToolTables(tables []*record.Table) (found []ToolTable) {
	for _, t := range tables {
		name := strings.ToLower(t.Name[strings.LastIndexByte(t.Name, '.')+1:])
		var columns []string
		for _, c := range t.Columns {
			columns = append(columns, c.Name)
		}
		own := ToolTable{t.Name, toolTables[name] + toolShapes[name+": "+strings.Join(columns, ", ")]}
		for pattern, tool := range toolPatterns {
			if Matches(pattern, t.Name) {
				own = ToolTable{pattern, tool}
			}
		}
		if own.Tool != "" && !slices.Contains(found, own) {
			found = append(found, own)
		}
	}
	return found
}

// toolLike matches the names that tools tend to give their records, in lower case and without separators.
var toolLike = regexp.MustCompile(`migrations?(history|logs?|locks?|versions?|state|status|meta|metadata|info|applied)?$|` +
	`(schema|db|database)(versions?|history|info|change(s|log)?|revisions?|patches)(lock)?$|^_*(seeders?|seeds?(history|logs?)|deploy(ments?|s)?(history|logs?))$`)

// LikelyToolTables finds the tables that look like a deploy tool's record, and that ToolTables does not know. Such a record has no foreign key, in either direction.
func LikelyToolTables(tables []*record.Table) (found []ToolTable) {
	related := map[string]bool{}
	for _, t := range tables {
		for _, r := range t.References {
			related[t.Name], related[r.Parent] = true, true
		}
	}
	for _, t := range tables {
		name := strings.ToLower(t.Name[strings.LastIndexByte(t.Name, '.')+1:])
		if name = strings.NewReplacer("_", "", "-", "").Replace(name); !related[t.Name] && toolLike.MatchString(name) && ToolTables([]*record.Table{t}) == nil {
			found = append(found, ToolTable{Entry: t.Name})
		}
	}
	return found
}
