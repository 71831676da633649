package realdb

import "testing"

func TestEmbeddedTableHasItsRootsRoute(t *testing.T) {
	m := migrate(t, setup{schema: goodsSchema, file: goodsFile})
	m.awaitRouteOf("fees", "source")
	m.cutover()
	m.awaitRouteOf("goods", "target")
	m.awaitRouteOf("fees", "target")
	m.switchOver("rollback")
	m.awaitRouteOf("fees", "source")
	m.cutover()
	m.cli.Must("finish")
	m.awaitRouteOf("fees", "target")
}
