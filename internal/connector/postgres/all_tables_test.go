package postgres_test

import "testing"

func TestPublicationOfAllTablesThatHasAReaderIsRefusedBeforeTheStart(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	f.admin("CREATE PUBLICATION everything FOR ALL TABLES")
	f.wantRisks()
	f.admin("SELECT pg_create_logical_replication_slot('theirs', 'pgoutput')")
	f.wantRisks("publication.everything.all_tables")
	f.admin("DROP PUBLICATION everything; CREATE PUBLICATION everything FOR TABLES IN SCHEMA public")
	f.wantRisks()
	f.prepare()
	f.exec("DELETE FROM acct WHERE id = 1")
	f.cutOver()
	f.want(`SELECT string_agg(chr(get_byte(data, 0)), '') FROM pg_logical_slot_get_binary_changes(
		'theirs', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything')`, "BRDC")
	f.admin("CREATE PUBLICATION later FOR ALL TABLES")
	f.wantRisks()
}
