package postgres_test

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestBackupJobThatIsLeftAsItWasGoesOnAfterACutover(t *testing.T) {
	f := parallel(t, acct)
	f.exec("CREATE TABLE settings (id int)")
	f.tool(pgtest.App, "pg_dump")
	f.cutOver()
	output, err := exec.CommandContext(f.ctx, "pg_dump", f.url(pgtest.App)).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	knownbug.Expect(t, "a dump of the whole database fails at a closed table", "permission denied", err)
}
