package docs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

const chart = root + "/deploy/chart"

// manifest has what these tests read of a rendered object.
type manifest struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Replicas int
		Template struct{ Spec podSpec }
	}
}

type podSpec struct {
	Volumes []struct {
		Name   string
		Secret struct {
			Name string `yaml:"secretName"`
		}
	}
	Containers []struct {
		Args   []string
		Env    []struct{ Name, Value string }
		Mounts []struct {
			Name string
			Path string `yaml:"mountPath"`
		} `yaml:"volumeMounts"`
		Liveness  execProbe `yaml:"livenessProbe"`
		Readiness execProbe `yaml:"readinessProbe"`
	}
}

type execProbe struct{ Exec struct{ Command []string } }

// helm runs it with the deployment page's values.
func helm(t *testing.T, args ...string) (string, error) {
	prereq.Programs(t, "helm")
	values := filepath.Join(t.TempDir(), "values.yaml")
	must(t, os.WriteFile(values, []byte(blockWith(t, "deployment.md", "yaml", "image:")), 0o600))
	output, err := exec.Command("helm", append(args, chart, "--values", values)...).CombinedOutput()
	return string(output), err
}

func render(t *testing.T, flags ...string) (objects []manifest) {
	t.Helper()
	text, err := helm(t, append(flags, "template", "ledger")...)
	for decoder := yaml.NewDecoder(strings.NewReader(text)); err == nil; {
		var object manifest
		if err = decoder.Decode(&object); err == nil {
			objects = append(objects, object)
		}
	}
	if !errors.Is(err, io.EOF) {
		t.Fatalf("%v\n%s", err, text)
	}
	return objects
}

func TestChartLintsAndRefusesBadValues(t *testing.T) {
	t.Parallel()
	if text, err := helm(t, "lint", "--strict", "--set=command={status},secrets.databases=ca,imagePullSecrets={pull},control.storageClass=fast"); err != nil {
		t.Errorf("%v\n%s", err, text)
	}
	for value, words := range map[string]string{
		"image=": "image", "secrets.node=": "node", "worker.replicas=0": "replicas", "control.replicas=2": "replicas", "command={status},secrets.operator=": "needs secrets.operator",
	} {
		if text, err := helm(t, "--set="+value, "template", "ledger"); err == nil || !strings.Contains(text, words) {
			t.Errorf("%s gives %v\n%.500s", value, err, text)
		}
	}
	kinds := map[string]int{}
	for _, object := range render(t, "--set=stopped=true") {
		if kinds[object.Kind]++; object.Spec.Replicas != 0 {
			t.Errorf("%s is not stopped", object.Metadata.Name)
		}
	}
	if got := fmt.Sprint(kinds); got != "map[Deployment:2 PodDisruptionBudget:3 Service:2 StatefulSet:1]" {
		t.Errorf("the chart has %s", got)
	}
}

// kubelet runs the rendered pods as processes. Each port of a pod is one on loopback, and each volume a folder.
type kubelet struct {
	secured
	// secrets has each one's folder, and ports each POD:PORT's address.
	secrets, ports map[string]string
}

var podPath = regexp.MustCompile(`^(--[a-z-]+=)?(/[a-z]+)(.*)$`)

var podAddress = regexp.MustCompile(`(0\.0\.0\.0|127\.0\.0\.1|([a-z0-9-]+)\.ledger-control\.default\.svc):(740\d)\b`)

func (k *kubelet) address(pod, port string) string {
	if k.ports[pod+":"+port] == "" {
		k.ports[pod+":"+port] = freeAddress(k.t)
	}
	return k.ports[pod+":"+port]
}

// place returns a pod's environment, and what turns its arguments into a line for the shell.
func (k *kubelet) place(pod string, spec podSpec) (env []string, line func([]string) string) {
	container, folders := spec.Containers[0], map[string]string{}
	for _, mount := range container.Mounts {
		folder := k.t.TempDir()
		for _, volume := range spec.Volumes {
			if volume.Name == mount.Name && volume.Secret.Name != "" {
				folder = k.secrets[volume.Secret.Name]
			}
		}
		folders[mount.Path] = folder
	}
	local := func(text string) string {
		if match := podPath.FindStringSubmatch(text); match != nil {
			if folders[match[2]] == "" {
				k.t.Fatalf("%s is on no volume of %s", text, pod)
			}
			text = match[1] + folders[match[2]] + match[3]
		}
		text = strings.ReplaceAll(text, "$(POD)", pod)
		return podAddress.ReplaceAllStringFunc(text, func(address string) string {
			match := podAddress.FindStringSubmatch(address)
			if match[2] == "" {
				match[2] = pod
			}
			return k.address(match[2], match[3])
		})
	}
	for _, variable := range container.Env {
		env = append(env, variable.Name+"="+local(variable.Value))
	}
	return env, func(args []string) string {
		words := []string{"tidemark"}
		for _, arg := range args {
			words = append(words, "'"+local(arg)+"'")
		}
		return strings.Join(words, " ")
	}
}

// command returns the Job of an operator's command.
func (k *kubelet) command(args string) *exec.Cmd {
	spec := render(k.t, "--show-only=templates/command.yaml", "--set=command={"+strings.ReplaceAll(args, " ", ",")+"}")[0].Spec.Template.Spec
	env, line := k.place("command", spec)
	return shell(k.home, line(spec.Containers[0].Args), env...)
}

func TestChartsCommandsCarryAMigration(t *testing.T) {
	prereq.Programs(t, "helm")
	k := &kubelet{secured: upSecured(t), ports: map[string]string{}}
	k.secrets = map[string]string{"tidemark-node": k.credentials(transport.Node), "tidemark-operator": k.credentials(transport.Operator), "tidemark-migration": t.TempDir()}
	must(t, os.WriteFile(filepath.Join(k.secrets["tidemark-migration"], "migration.yaml"), []byte(k.file()), 0o600))
	var probes []func() error
	for _, object := range render(t, "--set=gateway.source="+strings.ReplaceAll(k.Source, ",", `\,`)) {
		for i := range object.Spec.Replicas {
			spec := object.Spec.Template.Spec
			env, line := k.place(fmt.Sprint(object.Metadata.Name, "-", i), spec)
			container, before := spec.Containers[0], len(probes)
			for _, probe := range []execProbe{container.Liveness, container.Readiness} {
				probes = append(probes, func() error { return shell(k.home, line(probe.Exec.Command[1:]), env...).Run() })
			}
			if probes[before]() == nil {
				t.Fatalf("the probe of %s passes before it has started", object.Metadata.Name)
			}
			background(t, k.home, line(container.Args), env...)
		}
	}
	for _, probe := range probes {
		clitest.Eventually(t, "every probe to pass", func() bool { return probe() == nil })
	}
	clitest.Eventually(t, "every node to report", func() bool {
		status, _ := k.command("status").Output()
		return strings.Contains(string(status), "3 control nodes, 2 gateways, 2 workers")
	})
	operate := func(commands ...string) {
		for _, args := range commands {
			if output, err := k.command(args).CombinedOutput(); err != nil {
				t.Fatalf("%s: %v\n%s", args, err, output)
			}
		}
	}
	pay := func(want ...string) {
		_, reply := k.ask(transport.Application, "https://"+k.address("ledger-gateway-0", "7402")+"/v1/txn", `{"ops": [{"op": "add", "table": "accounts", "key": [1], "values": {"balance": 1}}]}`)
		if !strings.Contains(reply, want[0]) || !strings.Contains(reply, want[1]) {
			t.Fatalf("the gateway gave %s, not %s", reply, want)
		}
	}
	const ready = "wait --for ready --timeout 5m"
	operate("start -f /migration/migration.yaml", ready, "cutover")
	pay(`"balance":6`, `"side":"target"`)
	operate(ready, "rollback")
	pay(`"balance":7`, `"side":"source"`)
	operate(ready, "cutover", "verify", "finish --yes")
	pay(`"balance":8`, `"side":"target"`)
}
