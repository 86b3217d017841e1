"""Relays calls from StockClientsIT to redis-py, in the protocol of node-clients.js.

Usage: python3 python_client.py PLAIN|CLUSTER|TUNED_CLUSTER HOST PORT
"""

import json
import sys

import redis


def main():
    mode, host, port = sys.argv[1:]
    client_class = redis.Redis if mode == "PLAIN" else redis.RedisCluster
    settings = {"socket_timeout": 2.5, "socket_connect_timeout": 1} if mode == "TUNED_CLUSTER" else {}
    client = client_class(host=host, port=int(port), decode_responses=True, **settings)
    operations = {
        "get": client.get,
        "set": lambda key, value: client.set(key, value) and "OK",
        "setex": lambda key, seconds, value: client.set(key, value, ex=int(seconds)) and "OK",
        "ttl": client.ttl,
        "del": client.delete,
        "setnewer": lambda key, time, value: client.execute_command("SET", key, value, "EVENTTIME", time),
    }
    for line in sys.stdin:
        operation, *arguments = json.loads(line)
        try:
            reply = {"result": operations[operation](*arguments)}
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            reply = {"error": repr(error)}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    main()
