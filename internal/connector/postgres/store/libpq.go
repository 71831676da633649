package store

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// A URL that works with psql may have options of libpq's that the driver does not know. It would send them to the server as settings.

// harmlessOptions change nothing that Tidemark's connections need. It always looks for the primary, and names itself.
var harmlessOptions = []string{"fallback_application_name", "gssdelegation", "gsslib", "load_balance_hosts", "sslcompression"}

// lackingOptions ask for something that the driver cannot do, and say what to do without it.
var lackingOptions = map[string]string{
	"hostaddr":    "give the address as the host",
	"requirepeer": "leave it out",
	"requiressl":  "use sslmode",
	"sslcrl":      "leave it out, and trust only an authority whose certificates are all good",
	"sslcrldir":   "leave it out, and trust only an authority whose certificates are all good",
}

var tlsVersions = map[string]uint16{"": 0, "TLSv1": tls.VersionTLS10, "TLSv1.1": tls.VersionTLS11, "TLSv1.2": tls.VersionTLS12, "TLSv1.3": tls.VersionTLS13}

// takeLibpqOptions obeys those options, and takes them out of the settings.
func takeLibpqOptions(config *pgconn.Config) (err error) {
	take := func(name string) string {
		defer delete(config.RuntimeParams, name)
		return config.RuntimeParams[name]
	}
	number := func(name string) int {
		n, failure := strconv.Atoi(cmp.Or(take(name), "0"))
		if failure != nil || n < 0 {
			err = errors.Join(err, fmt.Errorf("the PostgreSQL URL's option %s is not a whole number", name))
		}
		return n
	}
	version := func(name string) uint16 {
		v, known := tlsVersions[take(name)]
		if !known {
			err = errors.Join(err, fmt.Errorf("the PostgreSQL URL's option %s is not a version such as TLSv1.3", name))
		}
		return v
	}
	for _, name := range harmlessOptions {
		take(name)
	}
	for name, fix := range lackingOptions {
		if take(name) != "" {
			err = errors.Join(err, fmt.Errorf("the PostgreSQL URL's option %s is not supported; %s", name, fix))
		}
	}
	if take("gssencmode") == "require" {
		err = errors.Join(err, errors.New("the PostgreSQL URL requires GSSAPI encryption, which is not supported; use sslmode=verify-full"))
	}
	dialer := &net.Dialer{Timeout: config.ConnectTimeout, KeepAliveConfig: net.KeepAliveConfig{
		Enable: take("keepalives") != "0", Count: number("keepalives_count"),
		Idle: time.Duration(number("keepalives_idle")) * time.Second, Interval: time.Duration(number("keepalives_interval")) * time.Second,
	}}
	if !dialer.KeepAliveConfig.Enable {
		dialer.KeepAlive = -1
	}
	config.DialFunc = dialer.DialContext
	least, most := version("ssl_min_protocol_version"), version("ssl_max_protocol_version")
	for _, host := range append([]*pgconn.FallbackConfig{{TLSConfig: config.TLSConfig}}, config.Fallbacks...) {
		if host.TLSConfig != nil {
			host.TLSConfig.MinVersion, host.TLSConfig.MaxVersion = least, most
		}
	}
	return err
}

// BlamingPooler names the cause of a failure to connect that only a pooler gives.
func BlamingPooler(err error) error {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && strings.Contains(failure.Message, "unsupported startup parameter") {
		return fmt.Errorf("the URL leads to a connection pooler such as PgBouncer, and Tidemark needs sessions of its own; give the primary's own host and port: %w", err)
	}
	return err
}
