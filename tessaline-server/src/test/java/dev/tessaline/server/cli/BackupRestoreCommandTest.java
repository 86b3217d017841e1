package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.server.admin.Json;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupRestoreCommandTest {
    @Test
    void undecidedKeysFailTheCommandWhichCountsAllAndNamesTheFirstHundred() {
        KeyReplacer.Result total = IntStream.rangeClosed(1, 150)
                .mapToObj(index -> new KeyReplacer.Result(1, 0, 0, 0, 1, List.of("vehicle:" + index)))
                .map(result -> Json.decodeDocument(Json.encodeDocument(result), KeyReplacer.Result.class))
                .reduce(KeyReplacer.Result.EMPTY, KeyReplacer.Result::add);

        assertThatThrownBy(() -> BackupRestoreCommand.checkNoUndecidedKeys(total, "the summary"))
                .isInstanceOf(CliException.class)
                .hasMessageContainingAll("150 keys", "vehicle:1\n", "vehicle:100\n", "the summary")
                .hasMessageNotContaining("vehicle:101");
    }
}
