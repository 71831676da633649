package call

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// Direct returns the settings of a client that reaches one server as others' client does.
func Direct(others *options.ClientOptions, address string) *options.ClientOptions {
	direct := options.Client().SetHosts([]string{address}).SetDirect(true)
	direct.Auth, direct.TLSConfig, direct.AppName, direct.Dialer = others.Auth, others.TLSConfig, others.AppName, others.Dialer
	return direct
}

// Visit asks one server through a client of its own.
func Visit(settings *options.ClientOptions, address string, ask func(admin *mongo.Database) error) error {
	client, err := mongo.Connect(Direct(settings, address).SetServerMonitoringMode(options.ServerMonitoringModePoll))
	if err != nil {
		return err
	}
	err = ask(client.Database("admin"))
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), killTime)
		defer cancel()
		Disconnect(ctx, client)
	}()
	return err
}
