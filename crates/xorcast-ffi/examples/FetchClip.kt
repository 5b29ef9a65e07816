// Fills the cache, requests one clip with progress, and copies it from the gateway to a file.

import java.io.File
import java.net.URI
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import uniffi.xorcast.Phone
import uniffi.xorcast.PhoneException
import uniffi.xorcast.PhoneOptions
import uniffi.xorcast.Radio
import uniffi.xorcast.Status

fun main(arguments: Array<String>): Unit = runBlocking {
    val (clusterConfig, token, dataDirectory, clipId, outputPath) = arguments
    val phone: Phone = Phone.start(PhoneOptions(clusterConfig, token, dataDirectory, 0u, 1_500_000_000u, Radio.Bus))
    phone.setConsent(true)
    phone.setFillAllowed(true)
    var status: Status = phone.getStatus()
    while (!status.fill.isComplete) {
        status = phone.waitForStatusChange(status)
    }

    phone.requestClip(clipId).use { request ->
        val progressJob = launch {
            while (true) {
                println("progress: ${request.getProgress()}")
                delay(200)
            }
        }
        try {
            request.waitForClip().use { clip -> File(outputPath).writeBytes(URI(clip.getUrl()).toURL().readBytes()) }
        } catch (refusal: PhoneException.Refused) {
            println("refused: ${refusal.reason}; retry after ${refusal.retryAfter}")
        }
        progressJob.cancel()
    }
    phone.stop()
}
