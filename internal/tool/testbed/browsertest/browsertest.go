// Package browsertest loads pages in a real, headless Chromium.
package browsertest

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

const (
	loadTimeout = 2 * time.Minute
	// preferences has the browser offer its client certificate without asking.
	preferences = `{"profile": {"content_settings": {"exceptions": {"auto_select_certificate": {"https://*,*": {"setting": {"filters": [{}]}}}}}}}`
)

var consoleLine = regexp.MustCompile(`(?m)^.*:CONSOLE.*$`)

// Browser is a user's browser, with a home directory of its own.
type Browser struct {
	Home string
	t    testing.TB
}

// New skips the test if chromium is not installed.
func New(t testing.TB) *Browser {
	t.Helper()
	prereq.Programs(t, "chromium")
	return &Browser{Home: t.TempDir(), t: t}
}

// Load returns the document as the browser has parsed it. The test fails if the
// page writes to the console, as it does when it breaks its security policy.
func (b *Browser) Load(url string, flags ...string) string {
	b.t.Helper()
	profile := b.t.TempDir()
	if err := os.Mkdir(filepath.Join(profile, "Default"), 0o700); err != nil {
		b.t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(profile, "Default", "Preferences"), []byte(preferences), 0o600); err != nil {
		b.t.Fatal(err)
	}
	flags = append(flags, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--enable-logging=stderr", "--user-data-dir="+profile, "--dump-dom")
	if os.Geteuid() == 0 {
		flags = append(flags, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(b.t.Context(), loadTimeout)
	defer cancel()
	var log bytes.Buffer
	command := exec.CommandContext(ctx, "chromium", append(flags, url)...)
	command.Env, command.Stderr, command.WaitDelay = append(os.Environ(), "HOME="+b.Home), &log, time.Minute
	document, err := command.Output()
	if err != nil {
		b.t.Fatalf("load %s: %v\n%s", url, err, &log)
	}
	for _, line := range consoleLine.FindAll(log.Bytes(), -1) {
		if !bytes.Contains(line, []byte(`", source: chrome://`)) { // The browser's own pages write there too.
			b.t.Errorf("%s wrote to the console: %s", url, line)
		}
	}
	return string(document)
}
