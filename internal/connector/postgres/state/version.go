package state

import (
	"context"
	"strings"
)

// VersionedCatalogs are those from which tables are described and checked.
var VersionedCatalogs = []string{
	"pg_am", "pg_amop", "pg_attrdef", "pg_attribute", "pg_auth_members", "pg_class", "pg_collation", "pg_constraint", "pg_database", "pg_db_role_setting",
	"pg_depend", "pg_enum", "pg_event_trigger", "pg_extension", "pg_index", "pg_inherits", "pg_language", "pg_namespace", "pg_opclass", "pg_operator", "pg_parameter_acl",
	"pg_partitioned_table", "pg_policy",
	"pg_proc", "pg_publication", "pg_publication_namespace", "pg_publication_rel", "pg_range", "pg_rewrite", "pg_sequence", "pg_statistic_ext", "pg_subscription_rel",
	"pg_trigger", "pg_type",
}

// Every change to a catalog removes a row or gives one a new xmin. That of roles and subscriptions is hidden.
// Another run of the server, as after a promotion, gives out the same xmins again.
var versionQuery = `
	SELECT concat_ws(' ', count(*), sum(xmin::text::int8), extract(epoch FROM pg_postmaster_start_time()), current_setting('synchronous_standby_names'), (SELECT sum(hashtext(r::text)) FROM pg_roles r),
	                 ARRAY(SELECT subname FROM pg_subscription WHERE subenabled ORDER BY 1), EXISTS (SELECT FROM pg_catalog.pg_largeobject_metadata)),
	       EXISTS (SELECT FROM pg_class WHERE relname = 'partitions' AND relnamespace = to_regnamespace('_tidemark') AND has_table_privilege(oid, 'SELECT')),
	       EXISTS (SELECT FROM pg_class WHERE relname = 'proposals' AND relnamespace = to_regnamespace('_tidemark') AND pg_has_role(relowner, 'USAGE'))
	FROM (` + versionedRows() + `) AS catalogs`

// versionedRows leaves out what a freeze or a seal changes, so that the tables need not be described again in a switch's pause.
// What a function or an event trigger depends on changes with its own row.
func versionedRows() string {
	only := map[string]string{
		"pg_proc":          " WHERE (proname IN ('guard', 'guard_is_due') AND pronamespace = to_regnamespace('_tidemark')) IS NOT TRUE",
		"pg_event_trigger": " WHERE NOT (evtname ^@ 'tidemark_fence_' AND evtenabled = 'O')",
		"pg_depend":        " WHERE classid NOT IN ('pg_proc'::regclass, 'pg_event_trigger'::regclass)",
	}
	var parts []string
	for _, catalog := range VersionedCatalogs {
		parts = append(parts, "SELECT xmin FROM pg_catalog."+catalog+only[catalog])
	}
	return strings.Join(parts, " UNION ALL ")
}

// CatalogVersion returns a text that changes whenever a table's description or anyone's rights may have. It needs no state to be installed.
func (s State) CatalogVersion(ctx context.Context) (version string, err error) {
	var installed, proposes bool
	if err = s.Pool.QueryRow(ctx, versionQuery).Scan(&version, &installed, &proposes); installed {
		err = s.Pool.QueryRow(ctx, "SELECT concat_ws(' ', $1::text, count(*), sum(xmin::text::int8)) FROM _tidemark.partitions", version).Scan(&version)
	}
	if err == nil && proposes {
		err = s.Pool.QueryRow(ctx, `
			SELECT concat_ws(' ', $1::text, sum(xmin::text::int8)) FROM _tidemark.proposals
			WHERE xact IN (SELECT pg_snapshot_xip(pg_current_snapshot()))`, version).Scan(&version)
	}
	return version, err
}
