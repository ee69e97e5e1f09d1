"""A connection to the test database. Tests cannot import conftest, because other directories have one too."""

import json
import pathlib
import re
import uuid

import psycopg2

SOURCE_DIRECTORY = pathlib.Path(__file__).parents[2] / "src" / "catalog"
OUTCOME_OPERATIONS = set(re.findall(r"\w+", re.search(
    r"RETURN '\{(.*?)\}'", (SOURCE_DIRECTORY / "functions" / "stored_outcomes.sql").read_text(), re.DOTALL)[1]))


class Session:
    """One connection. call() commits unless the session is inside begin()."""

    def __init__(self, socket_directory, database):
        self.connection = psycopg2.connect(host=socket_directory, user="fta", dbname=database)
        self.connection.autocommit = True

    def query(self, sql, *parameters):
        with self.connection.cursor() as cursor:
            cursor.execute(sql, parameters or None)
            return cursor.fetchall() if cursor.description else None

    def get_value(self, sql, *parameters):
        return self.query(sql, *parameters)[0][0]

    def call_batch(self, function, requests):
        if function in OUTCOME_OPERATIONS:
            requests = [{"identity": {"user": "user", "key": uuid.uuid4().hex, "is_client_key": False}, **request}
                        for request in requests]
        return json.loads(self.get_value("SELECT fta.execute_batch(%s, %s, false)", function, json.dumps(requests)))

    def call(self, function, **request):
        return self.call_batch(function, [request])[0]

    def require(self, function, **request):
        response = self.call(function, **request)
        assert not (isinstance(response, dict) and "error_code" in response), response
        return response
