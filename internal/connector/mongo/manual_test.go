package mongo

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// shell types a script into mongosh, line by line as an operator does.
func (f *fixture) shell(script string) {
	f.Helper()
	home := f.TempDir()
	settings := filepath.Join(home, ".mongodb", "mongosh")
	f.ok(os.MkdirAll(settings, 0o700))
	const offline = `{"enableTelemetry": false, "updateURL": "", "snippetIndexSourceURLs": ""}`
	f.ok(os.WriteFile(filepath.Join(settings, "config"), []byte(offline), 0o600))
	command := exec.CommandContext(f.ctx, "mongosh", "--quiet", "--norc", f.database.AdminURL)
	command.Stdin, command.Env = strings.NewReader(script), append(os.Environ(), "HOME="+home)
	output, err := command.CombinedOutput()
	f.require(err == nil && !strings.Contains(string(output), "Error"), "mongosh: %v\n%s", err, output)
}

// touches counts the times that tickets have been taken.
func (f *fixture) touches() (sum int64) {
	found, err := f.admin.Collection("_tidemark").Find(f.ctx, doc("_id", doc("$regex", "/guard/ticket/")))
	tickets, err := all[struct{ Touched int64 }](f.ctx, found, err)
	f.ok(err)
	for _, ticket := range tickets {
		sum += ticket.Touched
	}
	return sum
}

func TestTheManualsScriptsWork(t *testing.T) {
	prereq.Programs(t, "mongosh")
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{}))
	manual, err := os.ReadFile("../../../docs/mongodb.md")
	f.ok(err)
	scripts := regexp.MustCompile("(?s)```js\n(.*?)```").FindAllStringSubmatch(string(manual), -1)
	f.require(len(scripts) == 3, "the manual has %d scripts, want the privileges, lifting the fence, and taking a ticket", len(scripts))
	password := regexp.MustCompile(`:([^:]*)@`).FindStringSubmatch(f.database.AppURL)[1]
	local := strings.NewReplacer("tidemark_ledger", "manual", "ledger", f.database.Name, "passwordPrompt()", `"`+password+`"`)

	f.okay(durably(f.ctx, f.admin, doc("dropAllUsersFromDatabase", 1)))
	f.shell(local.Replace(scripts[0][1]))
	f.side = f.open()
	withAudit(f).live().addUser(f.database.Name, "later", "read")
	before := f.touches()
	f.shell("const session = db.getMongo().startSession()\nsession.startTransaction()\n" + local.Replace(scripts[2][1]) + "session.commitTransaction()\n")
	f.require(f.touches() == before+1, "the manual's transaction took no ticket")
	f.ok(f.side.Retire(f.ctx, false))
	f.wantAccess("retired", f.entrances(), access.None)
	f.okay(durably(f.ctx, f.admin, validation("accounts", shutter, "strict"))) // as when the cluster is lost after a rollback
	f.shell(local.Replace(scripts[1][1]))
	f.wantShut("lifted", false)
	f.wantAccess("lifted", f.entrances(), access.Write)
	f.wantRoles("later", "read")
	f.wantOwnRolesOnly()
}
