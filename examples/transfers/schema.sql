CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);

CREATE TABLE transfers (
    id     text PRIMARY KEY,
    payer  bigint NOT NULL REFERENCES accounts,
    payee  bigint NOT NULL REFERENCES accounts,
    amount bigint NOT NULL CHECK (amount > 0)
);

INSERT INTO accounts SELECT id, 1000 FROM generate_series(1, 10000) AS id;
