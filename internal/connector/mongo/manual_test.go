package mongo

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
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
	found, err := f.admin.Collection("_tidemark").Find(f.ctx, store.Doc("_id", store.Doc("$regex", "/guard/ticket/")))
	tickets, err := store.All[struct{ Touched int64 }](f.ctx, found, err)
	f.ok(err)
	for _, ticket := range tickets {
		sum += ticket.Touched
	}
	return sum
}

// manualsScripts returns those of docs/mongodb.md, for this database.
func (f *fixture) manualsScripts() (privileges, lifting, ticket, wave string) {
	manual, err := os.ReadFile("../../../docs/mongodb.md")
	f.ok(err)
	scripts := regexp.MustCompile("(?s)```js\n(.*?)```").FindAllStringSubmatch(string(manual), -1)
	f.require(len(scripts) == 4, "the manual has %d scripts, want the privileges, lifting the fence, taking a ticket, and a later wave's login", len(scripts))
	password := regexp.MustCompile(`:([^:]*)@`).FindStringSubmatch(f.database.AppURL)[1]
	local := strings.NewReplacer("tidemark_ledger", "manual", "ledger", f.database.Name, "passwordPrompt()", `"`+password+`"`)
	return local.Replace(scripts[0][1]), local.Replace(scripts[1][1]), local.Replace(scripts[2][1]), local.Replace(scripts[3][1])
}

func TestTheManualsScriptsWork(t *testing.T) {
	prereq.Programs(t, "mongosh")
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{}))
	privileges, lifting, ticket, _ := f.manualsScripts()

	f.okay(store.Durably(f.ctx, f.admin, store.Doc("dropAllUsersFromDatabase", 1)))
	f.shell(privileges)
	f.run(f.admin, "grantPrivilegesToRole", mongotest.GatedRole, "privileges", bson.A{f.on("audit", "insert")})
	f.addUser(f.database.Name, "driver", "readWrite")
	f.side = f.open()
	f.wantRisks("with the manual's privileges")
	withAudit(f).live().addUser(f.database.Name, "later", "read")
	before := f.touches()
	f.shell("const session = db.getMongo().startSession()\nsession.startTransaction()\n" + ticket + "session.commitTransaction()\n")
	f.require(f.touches() == before+1, "the manual's transaction took no ticket")
	f.rolledBack().wantAccess("rolled back", f.entrances(), access.None)
	f.shut() // as when the cluster is lost after an earlier release's rollback
	f.setBlockByHand(true)
	f.shell(lifting)
	f.wantShut("lifted", false)
	f.wantAccess("lifted", f.entrances(), access.Write)
	f.wantRoles("later", "read")
	f.wantRoles("driver", "readWrite")
	f.wantRoles(mongotest.AppUser, mongotest.GatedRole)
	f.require(len(f.fenceRoles()) == 0, "roles are left: %v", f.fenceRoles())
}

func TestPrintedCommandsGiveALaterWaveTheBlock(t *testing.T) {
	prereq.Programs(t, "mongosh")
	t.Parallel()
	f := soleFixture(t, mongotest.Options{})
	first := f.entrances()[0].Collection("customers")
	f.okay(first.InsertOne(f.ctx, store.Doc()))
	f.wantRisks("with the first wave's login", "shared_database", "shared_database")
	_, _, _, wave := f.manualsScripts()
	f.shell(wave)
	f.config.AppUsers = []string{"payments_wave2"}
	f.wantRisks("with the manual's logins")

	shop := f.addUser("other", "shop", "readWrite")[0].Client().Database("other").Collection("orders")
	risks, err := f.open().Risks(f.ctx)
	f.require(err == nil && len(risks) == 1, "beside another application, the risks are %v (%v)", risks, err)
	_, commands, _ := strings.Cut(risks[0].Fix, ": ")
	f.shell(commands + "\n")
	f.accepting().wantRisks("with the printed pass")
	f.copying().wantBlocked("during the copy", true)
	f.okay(first.InsertOne(f.ctx, store.Doc()))
	f.okay(shop.InsertOne(f.ctx, store.Doc()))
	f.copied().moveFence(side.Sealed, side.Live)
	f.okay(f.login(f.database.Name, "payments_wave2")[0].Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
}

func TestLiftingByHandGoesByWhatTheUsersHoldNow(t *testing.T) {
	prereq.Programs(t, "mongosh")
	t.Parallel()
	cluster := mongotest.New(t, mongotest.Options{})
	for name, since := range map[string]func(f *fixture){
		"AfterARollback": func(f *fixture) {
			f.rolledBack()
			f.run(f.admin, "dropUser", "analyst")
			f.run(f.admin, "updateUser", "batch", "roles", bson.A{})
		},
		"WithLoans": func(f *fixture) {
			f.wantRoles("batch", "readWrite", "tidemark_fence.for.readWrite", "tidemark_fence.lent.readWrite")
			f.run(f.admin, "revokeRolesFromUser", "analyst", "roles", bson.A{"read"})
			f.run(f.admin, "revokeRolesFromUser", "batch", "roles", bson.A{"tidemark_fence.for.readWrite"})
		},
		"OfAnEarlierRelease": func(f *fixture) {
			f.run(f.admin, "updateUser", "batch", "roles", bson.A{})
			f.fenceAsReleased()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, cluster)
			f.addUser(f.database.Name, "analyst", "read")
			f.addUser(f.database.Name, "batch", "readWrite")
			f.live().keep()
			since(f)
			_, lifting, _, _ := f.manualsScripts()
			f.shell(lifting)
			f.wantRoles("batch")
			if name == "WithLoans" {
				f.wantRoles("analyst")
			}
			f.wantOwnRolesOnly()
		})
	}
}
