"""Finds the shards of keys, and the workers of shards."""

from dataclasses import dataclass


def read_placements(connection):
    """Returns {shard_id: (primary_name, replica_names)}."""
    query = "SELECT shard_id, primary_worker, replica_workers::text FROM tessera_shards"
    return {
        shard_id: (primary, replicas.strip("{}").split(","))
        for shard_id, primary, replicas in connection.execute(query)
    }


def read_replica_roles(connection, shard_id):
    """Returns the name of the shard's primary, and the names of its followers."""
    primary, replicas = read_placements(connection)[shard_id]
    return primary, [name for name in replicas if name != primary]


def list_key_shards(connection, table_name):
    """Returns (key, shard_id) for the integer distribution keys 1 to 4,000."""
    return connection.execute(
        f"SELECT n, get_shard_id_for_distribution_column('{table_name}', n)"
        " FROM generate_series(1, 4000) n"
    ).fetchall()


def find_keys(connection, table_name, shard_id, key_count):
    """Returns the lowest `key_count` distribution keys that belong to `shard_id`."""
    key_shards = list_key_shards(connection, table_name)
    return [key for key, key_shard_id in key_shards if key_shard_id == shard_id][:key_count]


def find_key(connection, table_name, shard_id):
    return find_keys(connection, table_name, shard_id, 1)[0]


def list_keys_by_primary(connection, table_name):
    """Returns distribution keys by the name of their shard's primary."""
    placements, keys = read_placements(connection), {}
    for key, shard_id in list_key_shards(connection, table_name):
        keys.setdefault(placements[shard_id][0], []).append(key)
    return keys


def move_to_spare_worker(cluster, connection, shard_id):
    """Returns the new primary. Its log lacks the shard's rows, as it would after a checkpoint."""
    replica_names = read_placements(connection)[shard_id][1]
    worker_name = next(name for name in cluster.list_nodes("worker") if name not in replica_names)
    connection.execute("SELECT tessera_move_shard(%s, %s)", [shard_id, worker_name])
    return worker_name


@dataclass
class Placement:
    """The shard of a distribution key, and the names of the workers that store it."""

    key: int
    shard_id: int
    primary: str
    replicas: list

    def get_followers(self):
        return [name for name in self.replicas if name != self.primary]


def locate_keys(session, table, keys):
    shards = {
        shard_id: (primary, replicas.strip("{}").split(","))
        for shard_id, primary, replicas in session.run_query(
            "SELECT shard_id, primary_worker, replica_workers::text FROM tessera_shards"
        )
    }
    query = f"SELECT get_shard_id_for_distribution_column('{table}', {{}})"
    shard_ids = {key: session.fetch_value(query.format(key)) for key in keys}
    return [Placement(key, shard_id, *shards[shard_id]) for key, shard_id in shard_ids.items()]
